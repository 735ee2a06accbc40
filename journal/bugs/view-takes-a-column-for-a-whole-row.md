# A view takes a renamed column for a whole row, or compares a subquery's columns in another order

Wrong answer. Fixed.

**How it showed.** `SELECT d::text FROM t AS d` gave a column in place of the row once that was renamed to `d`, and the other way round.
`(a, b) IN (SELECT * FROM u)` compared the wrong columns after `u` was replaced by a table that had them in another order.

**Cause.** A view kept the binder's choices that depend on its tables' columns, and these two were not among them.

**Fix.** A view [keeps the columns that it was written for](../resolved-views.md), so both go on meaning what they did.

**Test.** `tests/test_stored_sql.py::test_a_view_takes_no_name_or_position_for_another_column`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
