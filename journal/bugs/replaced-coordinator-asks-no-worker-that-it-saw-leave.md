# A replaced coordinator believes an old disk without asking the workers that it saw leave

Lost data. Fixed.

**How it showed.** Both workers died, the coordinator was paused, and they returned to its successor, which committed. The store was then put back, and the first coordinator woke. It served the old state at once.

**Cause.** To spare a scale-down the wait, a worker that had left was taken off the roll call. That it did not leave for a successor says nothing of whom it joins later.

**Fix.** A worker counts until a commit has taken it off the root's list, and the last one stays listed if it crashed ([quorums](../quorums.md)).

**Cost.** If the stores restart while the last worker is down, statements wait for it, or for `crossdock recover`.

**Test.** `tests/test_old_disks.py::test_a_replaced_coordinator_asks_the_workers_that_it_saw_leave_before_it_believes_an_old_disk`

**Found by** a tester of an earlier fix.
