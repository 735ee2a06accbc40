# A quoted number that no `numeric` holds makes a float of a sum

Wrong answer. Partly fixed.

**How it showed.** `1.5 + '1e38' - '1e38'` was 0, a double. PostgreSQL gives 1.5.

**Cause.** Such a literal is read as a double. Arithmetic refused that only if it had no quotes.

**Fix.** It refuses both, with 22003.

**What is left.** In `IN`, `CASE`, `coalesce`, `least` and `UNION`, such a literal still makes doubles of the numbers beside it, which shows in those of over 15 digits. A tester found that.
We refused the quoted ones wherever types are unified, and undid it: `amount < '1e100'` and `BETWEEN '0' AND '1e100'` then failed too, and those answers are right.

**Test.** `crates/sql/tests/logic/numbers.slt`. What is left is in `tests/known_issues/test_values.py`.

**Found by** a developer, comparing with PostgreSQL.
