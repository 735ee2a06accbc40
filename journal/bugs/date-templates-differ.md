# Templates of `to_char` and `to_date` differ from PostgreSQL

Wrong answer. Fixed.

**How it showed.** `to_date` with `TZH` gave the day in UTC. `FMMS` turned .007 into .7. `CC` and `IYYY` were wrong before Christ.
`MS` and `US` did not add up.

**Cause.** Each code was written from its usual use.

**Fix.** Each follows PostgreSQL.

**Test.** `crates/sql/tests/logic/text.slt`

**Found by** the outside review of 5eb2023.
