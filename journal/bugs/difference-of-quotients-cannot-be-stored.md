# A difference of quotients cannot be stored or sent by Flight

Broken promise. Fixed.

**How it showed.** `100 - sum(percentage)`, `a / b * b / a - 1` and the average of `x - avg(x) OVER ()` failed with "too small to hold" in a table, an export or
a Flight result. PostgreSQL's clients got their rows.

**Cause.** Such a difference is about 10⁻²⁰, which is only what two roundings left. It was taken for a tiny value that must not become zero.

**Fix.** What comes from subtracting a rounded value may be rounded to zero.

**Test.** `crates/sql/tests/logic/scales.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
