# An empty or null `numeric` gives 16 zeros to the values beside it

Wrong answer. Fixed.

**How it showed.** `'{1.5}'::numeric[] || '{}'::numeric[]` was `{1.5000000000000000}`. So it was for `coalesce`, `greatest` and `CASE` of arrays, and for
`SELECT 1.5 UNION ALL SELECT NULL::numeric`.

**Cause.** Without a value to take a scale from, a plain `numeric` has 16 places, and the other operand is widened to them. Only for a number in an expression did
the exact form remember what it was before.

**Fix.** So it does for arrays, and through unions.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md).

**Test.** `crates/sql/tests/logic/scales.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
