# `MOVE`, `FETCH` without `FROM` and other valid statements are called syntax errors

Broken promise. Fixed.

**How it showed.** `FETCH c`, `MOVE`, `DO`, `ALTER SEQUENCE`, `BEGIN DEFERRABLE` and some thirty others gave 42601, where an answer or 0A000 is promised.

**Cause.** They were left to the parsing library, which knows only a part of PostgreSQL's statements.

**Fix.** `FETCH` has a rule of our own, with all its forward forms. The others are listed by their words, and refused by name.

**Test.** `tests/test_transactions.py::test_fetch_needs_neither_a_direction_nor_from`, `test_a_mode_or_a_clause_is_obeyed_or_refused`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
