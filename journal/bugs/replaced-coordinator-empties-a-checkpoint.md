# A replaced coordinator overwrites a checkpoint with one that has no finished tasks

Lost work (ci1). Fixed. Every answer was right.

**Who found it.** CI, once, in `test_two_failovers_in_a_row_break_no_promise`.

**How it showed.** A job lost its two finished tasks in the first of two failovers.

**Cause.** The old coordinator woke from its pause after its workers had moved to the successor. It saw them leave, gave up their output,
and saved that state over the query's checkpoint before it learned that it was replaced. A successor that had not read the checkpoint yet found nothing to adopt.
The logs of a run that passed show the same order: the old coordinator lost the output 70 ms before the successor had loaded the checkpoints.

**Fix.** A checkpoint that lacks a worker of the one before it, or that supersedes an inherited one, is saved only after a check of the epoch that began after it was made.

The same mistake had a second form, which we found by reading and have no test for. A run that has ended stays until its attempts have stopped, and the scheduler gives no stages for it.
For up to 250 ms, a coordinator that was closing could save that empty state. A run that has ended now gives no checkpoint.

**Cost.** One read of the root for each adoption, and for each long query when a worker leaves. While the epoch cannot be confirmed, such a query keeps its older checkpoint.

**Test.** `tests/test_stale_checkpoints.py` holds the successor's reads until the old coordinator has given up. Without the fix the job adopts no task. `tests/test_promises.py` no longer excuses a job that starts over.

**Wrong guesses.** We thought that the job went on before its workers had rejoined. But an adoption waits for the checkpoint's workers, and its tasks count as adopted even if their output then proves lost.
The first version of the test passed without the fix: a worker's call told the old coordinator of its successor before the next save was due. That race is why the bug was rare.
