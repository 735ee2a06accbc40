# A partly sent task fails its query if it is computed again with other memory

Broken promise. Partly fixed.

**How it showed.** XX001 for a deterministic export whose spool was lost, if the task's second run had another grant than its first.

**Cause.** The client could go on only if the new output was the same byte for byte, and memory decides where output is cut into blocks.
Only the first attempt of a recomputation was held to the memory that the task had won with, not a duplicate or a retry of it. A task that
had won after running out of memory began again with the usual grant. And any worker might get it, however small.

**Fix.** Every attempt is held to that memory, until one runs out. Once the client has rows, the task goes to a worker that can grant as
much, if there is one. And the coordinator keeps a hash of the rows that it has sent of the current task, which does not depend on how
they were cut. The client goes on if the new output begins with the same rows.

**What is left.** If only smaller workers remain, an operator may spill that did not, and so give its rows in another order. The
query then fails with XX001, and no row is wrong or repeated. To go on, the coordinator would need a record of each row that it has sent,
for every result. That has not been tried.

**Cost.** The coordinator hashes the rows of a result as it sends them.

**Test.** `tests/test_spool_faults.py::test_a_partly_sent_task_is_computed_again_by_a_smaller_worker`,
`every_attempt_at_a_lost_result_has_the_memory_that_it_won_with_until_one_runs_out` in the coordinator's tests, and the scripts
`recomputation_keeps_its_larger_grant` and `partly_sent_task_gets_the_same_memory`. For what is left, `tests/known_issues/test_scheduling.py`.
