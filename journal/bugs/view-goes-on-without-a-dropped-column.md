# A view's `*` goes on without a column that has been dropped

Wrong answer. Fixed.

**How it showed.** A view that counts `SELECT DISTINCT *` gave 2, and 1 after `DROP COLUMN`. PostgreSQL refuses the drop, and our documents say that
dropping what a view reads makes it fail.

**Cause.** A view's text is bound anew, and a `*` names no column that could be missed.

**Fix.** The binder notes the width of each row whose every column counts: in `DISTINCT`, in a set operation other than `UNION ALL`, in `GROUP BY ALL`,
`PIVOT` and `ROW(t.*)`. A view, or a refresh, fails once one of those rows is narrower than it was. It still outlasts the drop of a column that its `*` only passes on.
Noting the columns' names instead would make it fail after a mere rename.

**Cost.** The notes are stored among a view's `resolutions`. A view that was stored as bare text gets them when its table is next altered.

**Test.** `tests/test_stored_sql.py::test_a_view_fails_once_a_column_that_it_compares_through_a_star_is_dropped`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
