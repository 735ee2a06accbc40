# One tiny quotient fails a query that does not need its digits

Broken promise. Fixed.

**How it showed.** If one share was below 10⁻¹², its `stddev`, `median` and `percentile_cont` failed with "too small to hold". So did `round(share, 3)` after
`UNION ALL` or `lag`, `width_bucket(share, 0, 0.5, 10)`, and a comparison of `a / b / c` with a plain `numeric`.

**Cause.** [A fixed form must keep five digits](numbers-too-small-to-hold-become-others.md), unless `small_digits.rs` finds that nothing reads them. It did not look
through unions and positional window functions, and the statistics read the fixed form.

**Fix.** It looks through both, and a formula that is only compared keeps just its sign if it is tiny. The statistics read the exact form as a double, so they now have the right digits for small shares too.

It also looks through `IN` lists, `ALL (array)`, grouping sets, `unnest` and subscripts. `div`, a rounded `percentile_disc` and a column declared with 16 places read the exact form.
That also corrects `div(1 / 3.0 * 3, 1)`. Beside a plain `numeric`, a quotient is grouped by its exact form if it is tiny, since no stored one is.

The error remains for a `RANGE` frame, which needs the digits to tell peers apart but can measure only a fixed form, and for the other functions of arrays, each of which needs a rule of its own.
To round by default would bring back the wrong digits.

**Cost.** A statistic of quotients computes each one exactly, which is 7 to 20 times slower. So does grouping them beside a plain `numeric`, and storing them in a column declared with 16 places.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md). A tiny quotient works in every expression.

**Test.** `tests/test_numbers.py::test_a_tiny_quotient_can_be_used_anywhere`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
