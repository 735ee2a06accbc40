# An expression is taken for a key of grouping sets that it only resembles

Wrong answer. Fixed.

**How it showed.** With `GROUPING SETS (k, k % 2)`, `mod(k, 2)` is null in the set of `k`, and PostgreSQL's in the other. So it is for `k + 1::bigint` beside the key
`k::bigint`, and for `day + interval '1 hour'` beside `day::timestamp`. Beside `k::numeric`, `round(k, 1)` differs the other way round.

**Cause.** Both engines look for keys after they have added casts and spelled forms out, but PostgreSQL has other operators and so adds other casts. The
standard allows only columns as keys, and does not decide.

**Fix.** The binder notes how each expression was written. If a key also follows from other keys, a part that resembles it but is written otherwise is refused,
and the error names its item. So is a function of a value whose implicit cast is a key, and one key written in two ways.

Taking a part for a key only where it is written as that key was tried first. It mended some of these, and broke as many that agreed with PostgreSQL,
such as `k + 1.5` beside `k::numeric`. To answer every case, we would need PostgreSQL's catalog of operators.

PostgreSQL 15 still differs where its planner rewrites an expression before it looks for keys: it moves `NOT` inwards, drops `AND true`, and inlines `round(n)`
as `round(n, 0)`. Beside the keys `k` and `k = 3`, it gives a row in which `k = 3` is true and `NOT k = 3` is null. Its parser does not take those for the keys
(it rejects `SELECT round(n, 0) .. GROUP BY round(n)`), and its commit 90947674f calls the same effect in a subquery's columns a bug. We follow its parser.

That was checked on 608 pairs of a key and an item. We refuse 10, and differ from PostgreSQL 15 on 90. DuckDB gives our answer for all 88 of those that it can run.
PostgreSQL 18 gives ours for 10, among them all in which the key is written inside the item. In the other 80 it still takes the item for the key, as `round(n, 0)` for `round(n)`,
although its parser rejects that same item when the key stands alone. So the item can only be a function of the column, and must not be null where that is not.

**Cost.** Some forms that agreed with PostgreSQL by chance are refused too, such as `k + 1.5` beside the keys `k` and `k::numeric`, or `BETWEEN` beside `k` and `k >= 1`.

**Test.** `crates/sql/tests/logic/grouping.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
