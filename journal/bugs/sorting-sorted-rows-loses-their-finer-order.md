# Sorting rows that are in order already loses their finer order

Wrong answer. Fixed.

**How it showed.** `SELECT DISTINCT ON (k) * FROM (.. ORDER BY k, at DESC) q ORDER BY k` gave any row of each key, where PostgreSQL gives the latest.
A plain `ORDER BY k`, and one inside `array_agg`, also mixed the ties.

**Cause.** An outer order replaced the inner one. PostgreSQL sees that the rows are sorted, and leaves them.

**Fix.** An order that is a prefix of the input's is the input's. `DISTINCT ON` always settles its ties by the input's order.

**Test.** `crates/sql/tests/logic/first_rows.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
