# A runtime filter left incomplete groups, on which an expression failed

Broken promise. Fixed.

**How it showed.** A join with `SELECT k, sum(x) / (count(*) - 1) ... GROUP BY k` failed with a division by zero, though every key had two rows.

**Cause.** The join's filter passed through the aggregation into the scan. A filter that drops little tests only some batches, so a key without a match could lose
only some of its rows. The join would have discarded that group, so no answer was wrong, but the division came first.

**Fix.** An aggregation that passes a filter down also applies it to every group that it emits.

**Test.** `tests/test_aggregates.py::test_a_runtime_filter_leaves_no_incomplete_group_for_an_expression_to_fail_on`

**Found by** reading the code.
