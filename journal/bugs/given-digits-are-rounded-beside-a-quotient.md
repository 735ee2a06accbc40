# Digits that were given are rounded if a quotient shares their column

Lost data. Fixed.

**How it showed.** `INSERT ... SELECT 1.000000000000000001 UNION ALL SELECT 1 / 3.0` stored 1 in a plain `numeric`. So did `CASE`, `coalesce`, `lag`, a recursion, and `v * 2 + 1e-18`.

**Cause.** [A plain `numeric` may round a quotient](plain-numeric-refuses-computed-values.md), and a value counted as one if any of its rows or terms was.

**Fix.** An exact form also notes whether some part of it has more than 16 places that are not a quotient's. Such a value is refused rather than rounded.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md). The expression's type notes such digits.

**Test.** `crates/sql/tests/logic/scales.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
