# Views read other columns, and `REFRESH` shifted and rounded values

Wrong answer. Fixed.

**How it showed.** After columns were dropped and added, a refresh of `SELECT *` put values in the wrong columns. After a change of type it
rounded them. After two renames a view read another column.

**Cause.** A refresh assigned by position, and a view knew its columns only by name.

**Fix.** A refresh fails unless the query gives the same columns, in types that lose nothing. A view remembers the field ids that it read,
and fails if such a name has passed to another column of the same table. A table that is replaced as a whole is still found by name.
One that counts columns, as `SELECT * ... UNION` does, remembers their order too.

**Test.** `tests/test_stored_sql.py::test_a_refresh_neither_shifts_nor_rounds_a_value`,
`tests/test_stored_sql.py::test_a_view_fails_rather_than_read_another_column_and_follows_a_table_that_is_replaced`
