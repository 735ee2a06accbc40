# A subquery reads a key that its grouping set lacks

Wrong answer. Fixed.

**How it showed.** With `ROLLUP (k + 1, k)`, `(SELECT k + 1)` had a value in the subtotal, where `k` is null. PostgreSQL gives null.

**Cause.** Whole expressions were matched with keys inside subqueries too. PostgreSQL matches only columns there.

**Fix.** Inside a subquery, columns are tried first.

**Test.** `crates/sql/tests/logic/grouping.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
