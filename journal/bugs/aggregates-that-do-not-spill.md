# Some aggregates with one small result do not spill

Broken promise. Partly fixed.

**How it showed.** A percentile with a computed fraction or with 200 of them, `median(DISTINCT)` and `count(DISTINCT x ORDER BY
x)` got 53200 over 4 million rows on a worker of 256 MiB.

**Cause.** They missed the rewrites that spill, and so held their whole group.

**Fix.** A computed fraction is rewritten like a constant. A distinct median is split before medians are rewritten. An order that
cannot matter is dropped. A list of more than 128 fractions, or a computed list, still holds its group: the rewrite tests every
row for each fraction.

**Test.** `tests/test_wide_and_uneven.py::test_an_aggregate_with_a_small_result_spills`.
`tests/known_issues/test_memory.py::test_a_percentile_of_many_fractions_spills`.
