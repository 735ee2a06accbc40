# A recomputed `LIMIT` lost rows

Wrong answer. Fixed.

**What happened.** The check of the promises killed every worker during a query with `WHERE random() < 0.6 LIMIT 100000`, and the query
ended normally with a wrong answer. The bug came in with [the new exchange](../indexing-at-the-homes.md), and no release has it.

**Why.** The stage under a `LIMIT` is complete once its leading tasks have enough rows. Computed again, those tasks drew fewer rows, so the stage
needed one more. The scheduler knew that, and restarted the reader. But a task's selection was now fixed when it was planned, and still named the old tasks.
Every check passed, because the reader got exactly what it had asked for.

**The fix.** A selection of a whole output has no end of its own. Each attempt is told how many tasks the output has at that moment, and a selection
that names a task beyond them is an error.

**The test** is `the_reader_of_a_limit_gets_as_many_tasks_as_the_recomputed_output_needs`, among the coordinator's.
The scheduler's simulation missed the bug, because its readers had no selections. They now do, and the checksums of what they read must add up to their input's.
`the_checker_catches_a_selection_that_ends_where_the_first_output_of_a_limit_did` plants the bug in the simulation's planner.
