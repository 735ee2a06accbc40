# A view's `*` goes on without a column that has been dropped

Wrong answer. Open.

**How it showed.** A view that counts `SELECT DISTINCT *` gave 2, and 1 after `DROP COLUMN`. PostgreSQL refuses the drop, and our documents say that
dropping what a view reads makes it fail.

**Cause.** A view's text is bound anew, and a `*` names no column that could be missed.

**Fix.** None has been tried. A view should still outlast the drop of a column that its `*` only passes on, so the binder must note which ones are
compared. Views that are already stored have no such note.

**Test.** `tests/known_issues/test_views.py::test_a_view_fails_once_a_column_that_it_compares_through_a_star_is_dropped`
