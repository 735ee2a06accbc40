# A chain of unions converts each value straight to its last type

Wrong answer. Fixed.

**How it showed.** `SELECT 16777217 UNION SELECT 16777216::real UNION SELECT 1::float8` gave three rows, where PostgreSQL gives two. A quoted time before a `date` and a
`timestamp` kept its time of day.

**Cause.** The chain is planned as one union, and was typed as one. PostgreSQL types each union in it, from the left.

**Fix.** When a branch widens the type, the values before it are first converted to the type so far.

Two literals at the start of a chain still took the type of a `char(n)` after them, so `'a ' UNION NULL UNION 'a'::char(3)` lost a row. They now become text first.

**Test.** `crates/sql/tests/logic/numbers.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
