# `CASE` does not guard a subquery within a subquery

Broken promise. Fixed.

**How it showed.** A branch that a row did not take failed with "more than one row", if the scalar subquery was inside another. So did an argument that `ntile` or a
percentile rejects, and a cast inside an uncorrelated `IN`.

**Cause.** The guard covered only the outermost join, and expressions that fail by themselves. The subquery of `IN` had been moved to a shared definition, out of its sight.

**Fix.** Inner scalar subqueries and such arguments are guarded too. A subquery of `IN` that may well fail is copied, not shared.

**Cost.** Such a subquery of `NOT IN` is computed twice.

**Test.** `crates/sql/tests/logic/subqueries.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
