# A view's `*` takes in columns that are added later

Wrong answer. Fixed.

**How it showed.** After `ADD COLUMN`, a view of `SELECT *` had one more column, which all its readers could see, and one that counted `SELECT DISTINCT *`
gave another number. `REFRESH` of a `SELECT *` failed. In PostgreSQL none of them changes.

**Cause.** A view's text was bound against all the columns that its tables had at the time of reading.

**Fix.** A view [keeps the columns that it was written for](../resolved-views.md). An earlier fix hid the columns past each table's greatest field id, which did nothing for a table that was replaced.

**Cost.** A whole row, as in `to_jsonb(t)`, does not gain columns either, where PostgreSQL's does.

**Test.** `tests/test_stored_sql.py::test_a_view_does_not_see_a_column_that_is_added_later`, `test_a_star_and_a_whole_row_in_a_view_keep_their_columns`,
`test_a_view_does_not_see_a_column_that_is_appended_to_a_view_that_it_reads`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
