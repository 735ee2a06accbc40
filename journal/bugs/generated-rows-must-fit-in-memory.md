# Generated rows must fit in memory

Broken promise. Fixed.

**How it showed.** The seconds of one month from `generate_series` got 53200, and so did a series with a computed bound, and a
large common table expression in a query that reads no table.

**Cause.** Any series but one of constant numbers was built as one list. The coordinator kept shared relations in memory only.

**Fix.** `Unnest` makes a series a part at a time, as its rows are asked for, and keeps the lists beside it in step. That holds in `FROM`, a select
list and `GROUP BY`. Shared relations on the coordinator spill. The first fix listed the start of every part beforehand, so that `LIMIT` did not end
a huge series, and one of hundreds of billions of values still got 53200.

**Test.** `tests/test_wide_and_uneven.py::test_generated_rows_need_not_fit_in_memory` and `test_a_long_series_keeps_step_with_the_lists_beside_it`,
and `tests/test_long_inputs.py`.

**Found by** the outside review of 5eb2023.
