# A key such as `k > ANY (list)` is not found inside another expression

Broken promise. Fixed.

**How it showed.** `SELECT (k > ANY (list))::int .. GROUP BY k > ANY (list)` said that `list` was not grouped.

**Cause.** The search becomes a subquery, which is another value each time that it is bound. Only written subqueries were bound once.

**Fix.** Keys with `ANY` or `ALL` are bound once too.

**Test.** `crates/sql/tests/logic/grouping.slt`
