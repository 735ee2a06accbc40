# A quoted number that no `numeric` holds makes a float of a sum

Wrong answer. Fixed.

**How it showed.** `1.5 + '1e38' - '1e38'` was 0, a double. PostgreSQL gives 1.5.

**Cause.** Such a literal is read as a double. Arithmetic refused that only if it had no quotes.

**Fix.** It refuses both, with 22003.

**Test.** `crates/sql/tests/logic/numbers.slt`

**Found by** a developer, comparing with PostgreSQL.
