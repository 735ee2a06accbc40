# A subquery in an aggregate fails on a row that its `FILTER` rejects

Broken promise. Fixed.

**How it showed.** `sum((SELECT 10 / k)) FILTER (WHERE k > 0)` failed with a division by zero. A correlated `IN (SELECT ln(x) ..)` failed on rows
that no outer row matches.

**Cause.** Such a subquery is joined to every row before the aggregation. For `IN`, only divisions and casts counted as likely to fail.

**Fix.** `FILTER` guards it as a `CASE` does. Logarithms, roots and the functions that read dates and numbers count too.

**Test.** `crates/sql/tests/logic/arguments.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
