# A view that is created while a column is being added shows rows that it hid

Security hole. Open.

**How it shows.** A user with only `ALTER` adds a column to `t`, and keeps the transaction open. An administrator creates a view with the condition `NOT t IS NOT NULL`.
Once the user commits, every row has a null, and the view hides none.

**Cause.** `ADD COLUMN` [looks for views that would see the column](changing-a-columns-type-opens-hidden-rows.md) only when it runs.

**What was tried.** No fix was written. To look again at the commit leaves a gap before the root is written, unless the two transactions conflict there.
To count every added column would close ordinary views after an ordinary migration. A view that names the columns in its condition is safe.

**Test.** `tests/known_issues/test_views.py::test_a_column_that_is_being_added_while_a_view_is_created_shows_no_hidden_row`

**Found by** a developer, reading the code.
