# Brackets within a grouping set make a row of its keys

Broken promise. Fixed.

**How it showed.** `GROUP BY ROLLUP ((a, (b, c)))` said that `b` was not grouped.

**Cause.** Only one level of brackets was taken for a list of keys.

**Fix.** Every level is.

**Test.** `crates/sql/tests/logic/grouping.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
