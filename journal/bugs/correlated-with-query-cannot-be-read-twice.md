# A correlated `WITH` query whose rows can vary cannot be read twice

Broken promise. Partly fixed.

**How it showed.** The SQL fuzzer's seed 84801853 is refused with 0A000: "reading twice a correlated WITH query that is random, or picks among a window's peers".

**Cause.** Each reader of a correlated `WITH` query gets a copy of its plan. Where `settle_ties` cannot make the copies agree, the second reader is refused.

**Fix.** Only for `last_value` with the default frame (kn58), whose peers become a partition with a total order. The last case of `subqueries.slt` shows it.
For the rest, the query would have to be computed once for each outer row and shared by its readers, as an uncorrelated one is.

**Test.** `tests/known_issues/test_queries.py::test_a_correlated_with_query_whose_rows_can_vary_is_read_twice`

**Found by** a developer, with a fuzzer.
