# Changing a list's columns opens the rows that a view hides

Security hole. Fixed.

**How it showed.** A list was made again after a view had been written on it. A user with `SELECT` and `ALTER` on the list then swapped two of its
columns' names, or dropped a column and added it, and the view showed hidden rows. A writer did the same to a materialized view through the Iceberg
catalog, by giving it another UUID and schema, and read the audit trail.

**Cause.** A view knows its columns by their ids only while their table keeps its UUID. Nothing else recorded such a change.

**Fix.** To drop or rename a column counts as a replacement, unless the user owns the table or may insert into it and delete from it. So does a new
schema for a materialized view from an Iceberg client.

**Cost.** After such a user drops or renames any column, a view that combines the table with data that is closed to them must be created again.

**Test.** `tests/clients/test_rights_by_detours.py::test_changing_the_columns_of_a_list_that_was_made_again_shows_no_hidden_row` and
`test_a_writer_gains_no_row_of_the_audit_trail_by_giving_a_materialized_view_other_columns`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
