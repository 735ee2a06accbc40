# Views read other columns, and `REFRESH` shifted and rounded values

Wrong answer. Fixed.

**How it showed.** After columns were dropped and added, a refresh of `SELECT *` put values in the wrong columns. After a change of type it
rounded them. After two renames a view read another column.

**Cause.** A refresh assigned by position, and a view knew its columns only by name.

**Fix.** A refresh fails unless the query gives the same columns, in types that lose nothing. A view remembers the field ids that it read,
and fails if such a name has passed to another column of the same table. So it is with the members of a struct, which other tools can rename.
A table that is replaced as a whole is still found by name.

Names move between tables too. Once `u.id` was dropped, `id IN (SELECT id FROM u)` read the outer `id` and was always true. An added column
captured an outer name, joined a `NATURAL JOIN`, or shifted what `ORDER BY 3` meant. So the binder notes each such choice, the view
keeps them, and it fails if they come out otherwise. A first attempt kept the order of all columns for any view with a `*` and a position.
It missed added columns, and failed views that a dropped column did not affect.

A view that an earlier version stored, materialized or not, gets all this when `ALTER TABLE` or another tool first changes the columns of a table that it names.

**Cost.** A view whose `*` is matched by position also fails if one of those columns is merely renamed. A coordinator's first change of
any table's columns reads the metadata of every table, to find the old materialized views.

**Test.** `tests/test_iceberg_commits.py::test_a_view_reads_no_member_to_which_another_tool_has_given_the_name_of_another`,
`tests/test_stored_sql.py::test_a_refresh_neither_shifts_nor_rounds_a_value`,
`tests/test_stored_sql.py::test_a_view_fails_rather_than_read_another_column_and_follows_a_table_that_is_replaced`,
`tests/test_stored_sql.py::test_a_view_fails_rather_than_take_a_name_or_a_position_for_another_column`,
`tests/test_stored_sql.py::test_a_view_that_an_earlier_version_stored_reads_no_column_that_takes_the_name_of_another`,
`tests/test_stored_sql.py::test_a_materialized_view_of_an_earlier_version_reads_no_column_that_takes_the_name_of_another`

**Found by** the outside review of 5eb2023.
