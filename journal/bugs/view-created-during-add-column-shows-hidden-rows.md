# A view that is created while a column is being added shows rows that it hid

Security hole. Fixed.

**How it showed.** A user with only `ALTER` adds a column to `t`, while an administrator creates a view with the condition `NOT t IS NOT NULL`. Either transaction may be the open one.
Once both have committed, every row has a null, and the view hides none.

**Cause.** `ADD COLUMN` [looks for views that would see the column](changing-a-columns-type-opens-hidden-rows.md) only when it runs, and a view's author sees only committed columns.

**Fix.** The coordinator remembers, for each table, the last commit that added a column after such a search, and the last that renamed the table or created a view which may see
added columns. A commit of either kind fails if one of the other kind has landed since its snapshot.

A first fix made the column's commit fail if any relation had been created meanwhile. That missed the other order, and beside a stream of `CREATE TABLE`, 6 of 15 such statements failed for nothing.

**Cost.** One of the two transactions gets 40001. Columns that are added by those who control the table's rows conflict with no view.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_column_that_is_being_added_while_a_view_is_created_shows_no_hidden_row`, and the four after it

**Found by** a developer, reading the code. A tester of the first fix found the other order.
