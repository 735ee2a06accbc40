# `radians` of a tiny double is 0

Wrong answer. Fixed.

**How it showed.** `radians(5e-324)` gave 0, where PostgreSQL reports an underflow.

**Cause.** It multiplied without the check that `*` has.

**Fix.** It has that check.

**Test.** `crates/sql/tests/logic/numbers.slt`

**Found by** a developer, comparing with PostgreSQL.
