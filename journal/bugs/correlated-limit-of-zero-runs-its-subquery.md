# A correlated `LIMIT 0` runs its subquery

Hang. Fixed.

**How it showed.** A random query with a costly lateral subquery that ended in `LIMIT 0` ran until its time limit. PostgreSQL answers at once.

**Cause.** A correlated limit numbers the rows of each outer value and keeps the first, even if it keeps none.

**Fix.** Such a subquery is replaced by no rows, as an uncorrelated one is.

**Test.** `crates/sql/tests/logic/first_rows.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
