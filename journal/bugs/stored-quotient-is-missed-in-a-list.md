# A stored quotient is missed by `IN` beside a column with more places

Wrong answer. Fixed.

**How it showed.** `ratio = a / b` held, but `ratio IN (a / b, other)` was false if `other` had 18 places.

**Cause.** All items of a list were cast to one type, so the new quotient got 18 places and the stored one kept 16.

**Fix.** A list of such numbers that is not constant is compared item by item, as in PostgreSQL.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md). An inexact value is rounded once, when it is stored, and is that number from then on. That is a limit of Iceberg's decimal. `IN` and `=` agree.

**Test.** `tests/test_stored_values.py::test_a_stored_quotient_is_found_in_a_list_whatever_else_that_has`

**Found by** a developer, with a fuzzer.
