# Views read other columns, and `REFRESH` shifted and rounded values

Wrong answer. Fixed.

**How it showed.** After columns were dropped and added, a refresh of `SELECT *` put values in the wrong columns. After a change of type it
rounded them. After two renames a view read another column.

**Cause.** A refresh assigned by position, and a view knew its columns only by name.

**Fix.** A refresh fails unless the query gives the same columns, in types that lose nothing. A view [keeps the columns that it was written for](../resolved-views.md).

Names move between tables too. Once `u.id` was dropped, `id IN (SELECT id FROM u)` read the outer `id` and was always true. An added column
captured an outer name, joined a `NATURAL JOIN`, or shifted what `ORDER BY 3` meant. A first attempt kept the order of all columns for any view with a `*` and a position.
It missed added columns, and failed views that a dropped column did not affect. A second had the binder note each such choice, and the list of them kept growing.

**Test.** `tests/test_iceberg_commits.py::test_a_view_reads_no_member_to_which_another_tool_has_given_the_name_of_another`,
`tests/test_stored_sql.py::test_a_refresh_neither_shifts_nor_rounds_a_value`,
`tests/test_stored_sql.py::test_a_view_follows_a_column_that_is_renamed_and_a_table_that_is_replaced`,
`tests/test_stored_sql.py::test_a_view_takes_no_name_or_position_for_another_column`,
`tests/test_old_views.py::test_a_view_that_an_earlier_version_stored_reads_no_column_that_takes_the_name_of_another`,
`tests/test_old_views.py::test_a_materialized_view_of_an_earlier_version_reads_no_column_that_takes_the_name_of_another`

**Found by** the outside review of 5eb2023.
