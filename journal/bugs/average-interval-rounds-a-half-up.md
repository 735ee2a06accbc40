# The average of intervals rounds half a microsecond up

Wrong answer. Fixed.

**How it showed.** The average of one microsecond and none was one. PostgreSQL rounds to even.

**Cause.** `avg` had a division of its own, beside that of `interval / number`.

**Fix.** Both use one.

**Test.** `crates/sql/tests/logic/intervals.slt`

**Found by** a developer, with a fuzzer.
