# Some aggregates with one small result do not spill

Broken promise. Fixed.

**How it showed.** A percentile with a computed fraction or with 200 of them, `median(DISTINCT)` and `count(DISTINCT x ORDER BY
x)` got 53200 over 4 million rows on a worker of 256 MiB. So did a list of fractions that was computed or held a null, and `corr(DISTINCT x, y)`.

**Cause.** They missed the rewrites that spill, and so held their whole group.

**Fix.** A computed fraction is rewritten like a constant. A distinct median is split before medians are rewritten. An order that
cannot matter is dropped. For a list of fractions that cannot become one call each, the rows are numbered by a window, which spills,
and the aggregate is given only those whose number lies near a fraction. A distinct call of two arguments is grouped by both first.

**Cost.** A list of fractions that comes from a subquery is sorted along with every row. With a thousand fractions that is slow.

**Test.** `tests/test_wide_and_uneven.py::test_an_aggregate_with_a_small_result_spills`,
`test_a_computed_list_of_fractions_gives_what_each_does_alone`, `test_distinct_pairs_are_counted_beside_other_calls`.

**Found by** the outside review of 5eb2023.
