# A given number is rounded because a quotient stands beside it

Lost data. Fixed.

**How it showed.** With 1.000000000000000001 in a text, `INSERT ... SELECT coalesce(x::numeric, a / b)` stored 1, though `x::numeric` alone was refused (kn8). So did `CASE`, `UNION` and `x + a / b`.

**Cause.** Whether a value may be rounded was a part of its type, and all branches have one type.

**Fix.** A value that becomes inexact in type keeps the number of its given places, if those are over 16, in five spare bits of its scale. Sums, products, `abs` and negation pass the mark on.
A column with fewer places refuses a marked value. Exchanges, spills and sorts copy the bytes, and keys leave the scale out, so none of them changed.

**Cost.** Inexact arithmetic reads its operands' scales once more, and a batch with a marked value is computed with big integers. Neither was measured.

**What is left.** A quotient, or a `sum` over an inexact expression is still [stored with 16 places](stored-product-is-rounded.md), since an Iceberg column has one scale.
Later, [only a declared scale rounds](../only-a-declared-scale-rounds.md).

**Test.** `tests/test_given_digits.py::test_a_given_number_is_not_rounded_like_the_quotient_beside_it`

**Found by** the outside review of a3f88f76.

**Found later** by the outside test of fixes at e8ceb65e: `round` and `trunc` to a column's number of places, and `generate_series`, dropped the mark (t4i).
They now pass it on, for as many places as the result has. The same test has the cases.
