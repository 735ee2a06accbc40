# A row past a `LIMIT` fails

Broken promise. Partly fixed.

**How it showed.** `(SELECT 10 / (3 - n) FROM .. WHERE n >= m LIMIT 1)` failed with "division by zero" on a row that was not the first.
So did an uncorrelated query, if a condition, a `UNION ALL`, a window or an offset lay between the expression and the limit.

**Cause.** The limit became a numbering above the select list. And expressions are computed for a batch of rows, which failed as a whole.

**Fix.** The select list is computed after it, as it is for an uncorrelated limit. The same goes for a limit whose count is a subquery or reads the outer row.

A batch that fails is halved until the row that fails is its first. The rows before that one are passed on, so the error comes only if more are asked for.

A correlated subquery is computed for all outer rows at once, and its limit is applied afterwards. Where its rows have an order, as those of an array do, a condition
that is likely to fail now lets a failing row pass. It is tested again after the limit, and the expressions are computed there. The limit is also repeated in the branches of a union that are likely to fail.

Three more shapes were mended after the outside review of a3f88f76 (kn55). The limit is repeated below windows that look a known way ahead, with that many rows more. A computed offset is added to
the count. And where a range joins many rows, a value that fails is replaced by the least or the greatest of its type, so its row passes and the join still looks the range up. That value is computed three times.

**What is left.** That does not reach below a join, a window with partitions, or a window under a computed limit. Nor does it spare a join key or [an `OR` that joins many rows](correlated-limit-becomes-a-product.md), which would become a product. A condition on a table is tested by its scan, and each task of a large input starts
at a row of its own. A volatile expression is not tried again, since it would be drawn until it passes. PostgreSQL promises no more: whether it reaches such a row depends on its plan, and a sort or a parallel scan does.

**Cost.** A row that fails is computed a few dozen times before its error is reported. A condition whose errors are put off is tested twice on the rows that are kept, and its failing rows are found one by one.

**Test.** `crates/sql/tests/logic/first_rows.slt`, `tests/test_rows_past_limits.py`, and for what is left, `tests/known_issues/test_queries.py`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
