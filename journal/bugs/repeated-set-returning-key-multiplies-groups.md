# A set-returning function that repeats a key of `GROUP BY` multiplies the groups

Wrong answer. Fixed.

**How it showed.** `SELECT generate_series(1, 2), generate_series(1, 2) GROUP BY 1` gave four rows for two. Over a column, the second call was an error.

**Cause.** Each call got a column of its own, so only one was the key, and the other was expanded again above the groups.

**Fix.** Equal calls share a column, and may be written in `GROUP BY` itself.

**Test.** `crates/sql/tests/logic/grouping.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
