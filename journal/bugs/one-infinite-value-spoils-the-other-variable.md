# An infinite `y` makes `regr_avgx` and `regr_sxx` NaN

Wrong answer. Fixed.

**How it showed.** Each of PostgreSQL's aggregates was compared with ours over columns of extreme values. `regr_avgx(y, x)` gave NaN as soon as one
`y` was NaN or infinite, though it does not depend on `y`. `regr_slope` gave NaN for a constant `x`, where there is no slope.

**Cause.** The statistics of a pair share five exact sums, and all were given up if any one was not finite.

**Fix.** Each statistic asks only for the sums that it needs.

**Test.** `tests/expressions.txt`, under Aggregates.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
