# After a clock has been ahead, `FOR TIMESTAMP AS OF` gives an old version

Wrong answer. Fixed.

**How it showed.** One write, or one `ALTER TABLE`, was made while the coordinator's clock was five days ahead. For the next five days `FOR TIMESTAMP
AS OF now()` gave the table as it had been before that write.

**Cause.** Iceberg's dates may not go back, so every later version inherited the wrong one.

**Fix.** A change is not dated by a clock that both the store and the elapsed time contradict. A date can still be wrong, if all clocks were, or
another tool wrote it. A query by time then fails, if the answer depends on a version whose date has not come yet.

**Test.** `tests/test_clocks.py::test_a_jump_of_the_coordinators_clock_misdates_no_version`,
`tests/test_clocks.py::test_a_time_is_refused_rather_than_judged_by_a_date_in_the_future`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
