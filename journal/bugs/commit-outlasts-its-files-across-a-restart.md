# A commit is acknowledged without its files

Lost data (op15). Fixed.

**How it showed.** The first store was killed during a commit's withdrawal, the write's files were deleted from both stores, and the store was started again. In 5 of 12 tries the write succeeded, and the table could not be read.

**Cause.** The withdrawal had landed, and its answer was lost. The repeated write found its own bytes on the restarted store, and returned their new version as a success.
So the coordinator went on with that version, never learnt of the restart, and did not look for the files again.

**Fix.** No compare-and-swap succeeds across a restart. Its outcome is reported as unknown, after which the coordinator checks the store as after any restart.

**Cost.** A withdrawn commit fails, as one that may have been saved, if the first store restarts at that moment.

**Test.** `tests/test_witnesses.py -k looks_for_its_files`. It holds the answer back, so the fault never misses.

**Found by** a first version of `test_a_change_that_is_refused_after_its_withdrawal_may_have_been_saved`.
