# One tiny quotient fails a query that does not need its digits

Broken promise. Partly fixed.

**How it showed.** If one share was below 10⁻¹², its `stddev`, `median` and `percentile_cont` failed with "too small to hold". So did `round(share, 3)` after
`UNION ALL` or `lag`, `width_bucket(share, 0, 0.5, 10)`, and a comparison of `a / b / c` with a plain `numeric`.

**Cause.** [A fixed form must keep five digits](numbers-too-small-to-hold-become-others.md), unless `small_digits.rs` finds that nothing reads them. It did not look
through unions and positional window functions, and the statistics read the fixed form.

**Fix.** It looks through both, and a formula that is only compared keeps just its sign if it is tiny. The statistics read the exact form as a double, so they now have the right digits for small shares too.

The error remains for `ALL (array)`, `div`, a rounded `percentile_disc`, `DISTINCT` beside a plain `numeric`, and a column declared with 16 places. Each needs a rule of its own.
To round by default would bring back the wrong digits.

**Cost.** A statistic of quotients computes each one exactly, which is 7 to 20 times slower.

**Test.** `crates/sql/tests/logic/scales.slt`, and for what is left, `tests/known_issues/test_values.py::test_a_tiny_quotient_can_be_used_anywhere`
