# A view's `*` takes in columns that are added later

Wrong answer. Fixed.

**How it showed.** After `ADD COLUMN`, a view of `SELECT *` had one more column, which all its readers could see, and one that counted `SELECT DISTINCT *`
gave another number. `REFRESH` of a `SELECT *` failed. In PostgreSQL none of them changes.

**Cause.** A view's text was bound against all the columns that its tables had at the time of reading.

**Fix.** A view remembers each table's greatest field id, and the binder hides later columns from it. So an added column no longer makes a view fail
by capturing a name, either. A table that is replaced as a whole is a new one, and all its columns are seen.
At first this also hid them from a whole row, as in `to_jsonb(t)`, where PostgreSQL shows them. The binder now keeps them for that use alone.
Columns that `CREATE OR REPLACE VIEW` appends to a view were still taken in by the views above it. So a view also remembers the columns of each view
that it reads, and hides the later ones for as long as that view begins with those.

**Cost.** A view's environment has the new members `last_field_ids` and `columns_of_views`, and keeps its own columns' names. A view that has an environment without them behaves as before until it is created again.
One that was stored as bare text keeps the columns that it has when its table is next altered, or a view that it reads is replaced.

**Test.** `tests/test_stored_sql.py::test_a_view_does_not_see_a_column_that_is_added_later`, `test_a_whole_row_in_a_view_has_the_columns_that_are_added_later`,
`test_a_view_does_not_see_a_column_that_is_appended_to_a_view_that_it_reads`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
