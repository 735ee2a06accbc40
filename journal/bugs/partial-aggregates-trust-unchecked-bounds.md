# Partial aggregates take unchecked statistics as proof

Wrong answer (ru3). Fixed.

**How it showed.** Over Parquet with a false upper bound, a sum without a filter reused the sum with one, and the reverse.

**Cause.** `proven_by_footer` did not ask whether the statistics were checked, so the filter was left out of the kept aggregate's
key.

**Fix.** It asks, as the scan does. `Bounds` still do not carry whether they were checked, so a new caller could forget, and
`witnesses` in `top.rs` still skips rows by unchecked bounds.

**Cost.** Over other programs' Parquet, queries with different filters share fewer partial aggregates, even if the filters are on
partitions. That was not measured.

**Test.** `tests/test_reuse.py::test_unchecked_statistics_prove_nothing_for_partial_aggregates`

**Found by** the outside test of reuse at a3f88f76.
