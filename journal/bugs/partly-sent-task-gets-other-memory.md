# A partly sent task fails its query if it is computed again with other memory

Broken promise. Partly fixed.

**How it showed.** XX001 for a deterministic export whose spool was lost, if the task's second run had another grant than its first.

**Cause.** The client can go on only if the new output is the same byte for byte, and memory decides where output is cut into blocks.
Only the first attempt of a recomputation was held to the memory that the task had won with, not a duplicate or a retry of it. And a task that
had won after running out of memory began again with the usual grant.

**Fix.** Every attempt is held to that memory, until one runs out. A recomputation begins with the grant that the task had grown to.

It still fails if the worker has less to give. That needs a fingerprint of the rows that does not depend on how they are cut, which every
result would have to pay for. It has not been tried.

**Test.** `every_attempt_at_a_lost_result_has_the_memory_that_it_won_with_until_one_runs_out` in the coordinator's tests, the script
`recomputation_keeps_its_larger_grant`, and for what is open `tests/known_issues/test_scheduling.py`.
