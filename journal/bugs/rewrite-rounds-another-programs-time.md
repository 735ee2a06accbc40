# `OPTIMIZE`, or a change of something else, rounds a time that another program wrote

Lost data. Fixed.

**How it showed.** pyiceberg appended `2020-12-31 23:59:59.654321` to a `timestamp(0)`. After `OPTIMIZE`, a `DELETE` of other rows or an `UPDATE` of another column, it was in 2021.

**Cause.** The writer rounded every value of the column, also those that it only carried over. [The same fix for limits](update-cuts-another-programs-value.md) had missed the precision.

**Fix.** The writer of a rewrite neither checks nor rounds. Both are expressions in the plan, which only assigned values reach.

**Test.** `tests/test_stored_values.py::test_a_finer_time_from_another_program_outlasts_a_change_of_something_else`

**Found by** a tester of the operator's tools.
