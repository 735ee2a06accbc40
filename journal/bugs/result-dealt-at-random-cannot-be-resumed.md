# A partly sent result that was dealt at random fails if its spool is lost

Broken promise. Open.

**How it showed.** XX001 after a store lost its spool, for a result whose rows are always the same, but pass through a window that is
partitioned by `random()`. Its client had some rows already. It never gets a wrong or repeated one.

**Cause.** The stage that calls `random()` has to run again, and deals the rows to other tasks. A result is resumed by position, and the
client's rows are no longer the first ones. The engine cannot know that this query's set of rows is the same.

**Fix.** None has been tried. It needs either a seed for each task's `random()` and the same order of input each time, or a record of
every row that was sent. The query can be sent again.

**Test.** `tests/known_issues/test_scheduling.py::test_a_partly_sent_result_that_was_dealt_at_random_is_computed_again`.
