# A product is rounded without a word when it is stored

Lost data. Fixed.

**How it showed.** With 1.000000001 in a plain `numeric`, `SET v = v * v` stored 1.000000002 (kn8). In a column that 5eb2023 made from `10.5`, `SET v = v * 1.1` stored 11.6 (kn5).

**Cause.** A product of a stored value had a quotient's type, and a column without a record of its scale's origin rounded whatever came from `*`.

**Fix.** Such a product has an exactness of its own, `Product`. Tables and exports take it whole or refuse it, row by row, also in a branch beside a quotient.
A scale of unknown origin rounds a product only if a factor is inexact. A Flight result is rounded as before, since the factors are still there, and a dashboard should not stop.

**Cost.** This undoes a part of [an earlier decision](plain-numeric-refuses-computed-values.md). A repeated `balance = balance * 1.05` fails once it needs over 16 places.
So can a stored quotient times a fraction, and `price * 1.1` in Spark's or an old table. The error names the remedies: `round`, or a declared scale.
[No rule spares those and refuses `v * v`](stored-product-is-rounded.md), and a refusal loses nothing.

**Weighed.** A factor that fills all 16 places could count as inexact. But one stored quotient in ten ends in a zero, so the same statement would round some rows and refuse others.

**What is left.** A quotient has no last digit, so it keeps 16 places, or an old column's scale. So does a product that is added to one.

**Wrong guess.** A result with fixed scales was taken to be Flight's. An export has them too, and was still rounded.

**Test.** `tests/test_given_digits.py::test_a_product_is_stored_whole_or_refused`, `test_a_scale_of_unknown_origin_rounds_a_product_only_once_it_is_declared`

**Found by** the outside review of a3f88f76.
