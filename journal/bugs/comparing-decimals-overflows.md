# Comparing two decimals of different scales overflows

Broken promise. Fixed.

**How it showed.** `wei > ether` gave 22003 for 10²³ in a `numeric(38, 0)` beside a `numeric(38, 18)` (va5).

**Cause.** Both sides were cast to one decimal, which was cut to 38 digits.

**Fix.** Where no decimal holds both types, they are compared as `numeric`.

**Cost.** Such comparisons, as of two sums of different scales, take the slower kernel. That was not measured.

**Test.** `tests/test_postgresql_17.py`

**Found by** the outside test of values at a3f88f76.
