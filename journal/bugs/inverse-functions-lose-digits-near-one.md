# `acosh`, `atanh` and `acosd` lose digits near 1

Wrong answer. Fixed.

**How it showed.** `acosh(1.0000000001)`, `atanh(-0.9999999999)` and `acosd(0.9999999999)` were wrong in several of their last digits. The other functions of degrees differed from PostgreSQL's in the last.

**Cause.** The standard library computes the hyperbolic ones by formulas that cancel there, and `acosd` was 90 less the arcsine.

**Fix.** The hyperbolic functions are the C library's, as in PostgreSQL. Those of degrees are scaled as PostgreSQL scales them.

**Test.** `tests/expressions.txt`

**Found by** a developer, with a fuzzer.
