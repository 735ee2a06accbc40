# A view of a replaced table reads a column that took another's name

Wrong answer and security hole. Fixed.

**How it showed.** A view followed `note` when it was renamed. A new `note` was added and the table was copied over itself, and the view then showed the new column.
Likewise, `DROP a, RENAME b TO a` after a replacement makes it read `b`.
If a user with only `SELECT` and `ALTER` renamed a column into place, an administrator's copy vouched for it, and the view showed hidden rows.

**Cause.** The view has the field ids of the first table only, and matches the columns of a later one by name.

**Fix.** Matching by name passes over a column if another one had its name before, or if it had the name of another of the view's columns.
A copy has no such history, so the catalog keeps it when a table is dropped or renamed. Only a user who may choose the table's rows can rename
a column to a name that a view reads. [resolved-views.md](../resolved-views.md) has the options.

**Test.** `tests/test_stored_sql.py::test_a_view_of_a_replaced_table_reads_no_column_that_took_the_name_of_another`, and for the hole
`crates/session/tests/statements/views.slt`

**Found by** a comparison with a7173281.
