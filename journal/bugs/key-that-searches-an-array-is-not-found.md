# A key such as `k > ANY (list)` is not found inside another expression

Broken promise. Fixed.

**How it showed.** `SELECT (k > ANY (list))::int .. GROUP BY k > ANY (list)` said that `list` was not grouped.
Nor did a subquery in `DISTINCT ON` match the same one in `ORDER BY`, unless it was selected.

**Cause.** The search becomes a subquery, which is another value each time that it is bound. Only written subqueries were bound once.

**Fix.** Keys with `ANY` or `ALL` are bound once too, and so is a sort key that is written twice.

**Test.** `crates/sql/tests/logic/grouping.slt` and `subqueries.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
