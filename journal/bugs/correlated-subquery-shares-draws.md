# A correlated subquery does not always draw anew for each outer row

Wrong answer. Fixed.

**How it showed.** With `OFFSET floor(random() * n)`, with `random()` in an inner table, or in the step of a recursion, outer rows
with the same key got the same pick.

**Cause.** Only a call with a correlation below it was tied to the outer row, and none in a recursion.

**Fix.** Every volatile call in the subquery is. The binder first takes out uncorrelated subqueries, which draw once. In a
recursion the rows of a round are numbered.

**Test.** `crates/sql/tests/logic/subqueries.slt`

**Found by** the outside review of 5eb2023.
