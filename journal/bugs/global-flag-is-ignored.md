# `regexp_match` ignores the flag `g`

Wrong answer. Fixed.

**How it showed.** `regexp_match('a1b2', '\d', 'g')` gave only the first match. PostgreSQL refuses the flag everywhere but in `regexp_matches` and `regexp_replace`.

**Cause.** All functions shared one reader of flags, which skipped it.

**Fix.** The others refuse it.

**Test.** `tests/expressions.txt`

**Found by** a developer, with a fuzzer.
