# A partly sent task fails its query if it is computed again with other memory

Broken promise. Fixed.

**How it showed.** XX001 for a deterministic export whose spool was lost, if the task's second run had another grant than its first.

**Cause.** The client could go on only if the new output was the same byte for byte, and memory decides where output is cut into blocks.
Only the first attempt of a recomputation was held to the memory that the task had won with, not a duplicate or a retry of it. A task that
had won after running out of memory began again with the usual grant. And any worker might get it, however small.

**Fix.** Every attempt is held to that memory, until one runs out. Once the client has rows, the task goes to a worker that can grant as
much, if there is one. And the coordinator keeps a hash of the rows that it has sent of the current task, which does not depend on how
they were cut. The client goes on if the new output begins with the same rows.

That still failed if only smaller workers were left, on which an operator spills and gives its rows in another order. So the coordinator also
keeps each sent row's hash, in a scratch file. If the new output begins otherwise, it checks that all those rows are in it, and then sends the
others. For a sorted result it does so only if two runs can differ in nothing but the order of ties.

A smaller worker also writes more partial states of an aggregate, and the scheduler took that for other rows. States of the same rows now count
as the same output, which also spares their readers a new start.

**Cost.** The coordinator hashes the rows of a result as it sends them, and writes 8 bytes for each to its disk, until their task has been sent.
It keeps up to 2 GiB of those, and does without if its disk fails. Going on in another order reads the task's output up to three times, and charges
the user 9 bytes for each row that was sent. Rows whose 64-bit hashes are equal are taken to be equal.

**Test.** `tests/test_spool_faults.py::test_a_partly_sent_task_is_computed_again_by_a_smaller_worker` and `..._by_a_worker_on_which_it_spills`,
`every_attempt_at_a_lost_result_has_the_memory_that_it_won_with_until_one_runs_out` and
`a_partly_sent_task_goes_on_only_if_all_the_rows_that_were_sent_come_again` in the coordinator's tests, and the scripts
`recomputation_keeps_its_larger_grant` and `partly_sent_task_gets_the_same_memory`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
