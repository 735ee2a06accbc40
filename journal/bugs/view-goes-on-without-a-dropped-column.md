# A view's `*` goes on without a column that has been dropped

Wrong answer. Fixed.

**How it showed.** A view that counts `SELECT DISTINCT *` gave 2, and 1 after `DROP COLUMN`. PostgreSQL refuses the drop, and our documents say that
dropping what a view reads makes it fail.

**Cause.** A view's text is bound anew, and a `*` names no column that could be missed.

**Fix.** A view [keeps the columns that it was written for](../resolved-views.md), and a query fails if it needs one that is gone.

**Test.** `tests/test_stored_sql.py::test_a_view_fails_once_a_column_that_it_compares_through_a_star_is_dropped`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
