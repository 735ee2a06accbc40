# A lateral recursion runs for rows that `IN` or `EXISTS` drops

Hang. Fixed.

**How it showed.** `FROM nodes a, LATERAL (WITH RECURSIVE ..) WHERE a.id IN (SELECT ..)` never ended if another node was on a cycle.

**Cause.** Plain conditions were moved below the recursion, but not those that read the result of a subquery.

**Fix.** The join that answers the `IN` or `EXISTS` moves with its condition.

**Test.** `crates/sql/tests/logic/subqueries.slt`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
