# An inner `WITH` does not hide the name of the recursive query around it

Wrong answer. Fixed.

**How it showed.** `WITH RECURSIVE r AS (WITH r AS (..) SELECT .. UNION ALL SELECT .. FROM r)` recursed, where it should read the inner `r`.

**Cause.** Every union below `RECURSIVE` got its own name in scope for its second branch, on top of its inner names.

**Fix.** Only one that reads itself does. The search for the names that a query reads made the opposite mistake, and took an inner name for
visible inside its own query. So a later query of the outer `WITH RECURSIVE` was missed, and a table of its name read instead.

**Test.** `crates/sql/tests/logic/names.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
