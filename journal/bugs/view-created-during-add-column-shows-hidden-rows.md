# A view that is created while a column is being added shows rows that it hid

Security hole. Partly fixed.

**How it showed.** A user with only `ALTER` adds a column to `t`, and keeps the transaction open. An administrator creates a view with the condition `NOT t IS NOT NULL`.
Once the user commits, every row has a null, and the view hides none.

**Cause.** `ADD COLUMN` [looks for views that would see the column](changing-a-columns-type-opens-hidden-rows.md) only when it runs.

**Fix.** That search notes which relations existed, and the commit conflicts if there is another. Tables count too, since the root does not say which are materialized views.

**What is left.** A tester showed the other order: the view's transaction is the open one, and the column is committed first. Nothing was tried for that. `tests/known_issues/test_views.py` shows it.

**Cost.** A transaction in which a user adds a column to a table whose rows they do not control gets 40001 if anyone creates or renames a relation meanwhile.
Beside a stream of `CREATE TABLE`, 6 of 15 such statements failed so.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_column_that_is_being_added_while_a_view_is_created_shows_no_hidden_row`

**Found by** a developer, reading the code.
