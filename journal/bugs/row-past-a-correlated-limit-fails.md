# A row past a `LIMIT` fails

Broken promise. Partly fixed.

**How it showed.** `(SELECT 10 / (3 - n) FROM .. WHERE n >= m LIMIT 1)` failed with "division by zero" on a row that was not the first.
So did an uncorrelated query, if a condition, a `UNION ALL`, a window or an offset lay between the expression and the limit.

**Cause.** The limit became a numbering above the select list. And expressions are computed for a batch of rows, which failed as a whole.

**Fix.** The select list is computed after it, as it is for an uncorrelated limit. The same goes for a limit whose count is a subquery or reads the outer row.

A batch that fails is halved until the row that fails is its first. The rows before that one are passed on, so the error comes only if more are asked for.

**What is left.** A correlated subquery is computed for all outer rows at once, and its limit is applied afterwards. A condition on a table is tested by its scan, and each task of a large input starts
at a row of its own. A volatile expression is not tried again, since it would be drawn until it passes. PostgreSQL promises no more: whether it reaches such a row depends on its plan, and a sort or a parallel scan does.

**Cost.** A row that fails is computed a few dozen times before its error is reported. A query without such a row does no more work.

**Test.** `crates/sql/tests/logic/first_rows.slt`, and for what is left, `tests/known_issues/test_queries.py`
