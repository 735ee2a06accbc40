# A view that is created while a column is being added shows rows that it hid

Security hole. Fixed.

**How it showed.** A user with only `ALTER` adds a column to `t`, while an administrator creates a view with the condition `NOT t IS NOT NULL`. Either transaction may be the open one.
Once both have committed, every row has a null, and the view hides none.

**Cause.** `ADD COLUMN` [looked for views that would see the column](changing-a-columns-type-opens-hidden-rows.md) only when it ran, and a view's author sees only committed columns.

**Fix.** A view [keeps the columns that it was written for](../resolved-views.md), so the order of the commits does not matter. Before that, the coordinator made the second of them fail.

A first fix made the column's commit fail if any relation had been created meanwhile. That missed the other order, and beside a stream of `CREATE TABLE`, 6 of 15 such statements failed for nothing.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_column_that_races_with_a_view_shows_no_hidden_row`

**Found by** a developer, reading the code. A tester of the first fix found the other order.
