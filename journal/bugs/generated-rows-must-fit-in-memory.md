# Generated rows must fit in memory

Broken promise. Partly fixed.

**How it showed.** The seconds of one month from `generate_series` got 53200, and so did a series with a computed bound, and a
large common table expression in a query that reads no table.

**Cause.** Any series but one of constant numbers was built as one list. The coordinator kept shared relations in memory only.

**Fix.** Such a series is unnested twice: first every 32,768th value, and then the part that starts at each. That holds in `FROM`, a select list and `GROUP BY`. Shared
relations on the coordinator spill. Set-returning functions that share a select list with a series are cut into parts of the same length,
and so keep step.

**Cost.** Such a series is stepped through twice, first to its end. So `LIMIT` does not shorten that, and a series of hundreds of billions
of values still gets 53200 (`tests/known_issues/test_memory.py`).

**Test.** `tests/test_wide_and_uneven.py::test_generated_rows_need_not_fit_in_memory`, `test_a_long_series_keeps_step_with_the_lists_beside_it`.
