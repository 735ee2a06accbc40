# A percentile whose fraction differs from row to row gives an arbitrary number

Wrong answer. Fixed.

**How it showed.** `percentile_cont(x / 10.0) WITHIN GROUP (ORDER BY x)` gave a number that depended on the plan. PostgreSQL refuses it.

**Cause.** The fraction is read from the rows of a group, and nothing checked that they agree.

**Fix.** It may read only the group's keys. Any other column is an error, 42803. That holds inside a correlated subquery too, and for the
value of `rank(..) WITHIN GROUP` and its kin, which is refused if it is random.

**Test.** `crates/sql/tests/logic/frames.slt` and `arguments.slt`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
