# A quoted number that no `numeric` holds makes a float of a sum

Wrong answer. Fixed.

**How it showed.** `1.5 + '1e38' - '1e38'` was 0, a double. PostgreSQL gives 1.5.

**Cause.** Such a literal was read as a double. Arithmetic refused that only if it had no quotes.

**Fix.** The literal is [a `numeric` with all its digits](../a-real-numeric.md), quoted or not.

The first fix refused both forms in arithmetic. A tester then found that `IN`, `CASE`, `coalesce`, `least` and `UNION` still made doubles of the numbers beside one.
We refused the quoted ones there too, and undid it: `amount < '1e100'` then failed, and that answer was right.

**Test.** `crates/sql/tests/logic/numbers.slt`, and `tests/test_numbers.py::test_a_huge_literal_takes_no_digits_from_the_number_beside_it`.

**Found by** a developer, comparing with PostgreSQL.
