# A correlated recursion runs for rows that the query never asks about

Hang. Fixed.

**How it showed.** A walk up a hierarchy from one row never ended if any other row was on a cycle.

**Cause.** Decorrelation ran the subquery for more values than the outer rows have, as if that could do no harm.

**Fix.** Below a recursion the domain is exact. The outer query's filters are applied before the subquery, and a `CASE` around it
empties its seed.

**Test.** `crates/sql/tests/logic/subqueries.slt`

**Found by** the outside review of 5eb2023.
