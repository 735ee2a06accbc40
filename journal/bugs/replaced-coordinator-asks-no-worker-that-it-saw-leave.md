# A replaced coordinator believes an old disk without asking the workers that it saw leave

Lost data. Fixed.

**How it showed.** Both workers died, the coordinator was paused, and they returned to its successor, which committed. The store was then put back, and the first coordinator woke. It served the old state at once.

**Cause.** To spare a scale-down the wait, a worker that had left was taken off the roll call. That it did not leave for a successor says nothing of whom it joins later.

**Fix.** Such workers no longer count towards the half that is waited for longest, but they get `--witness-seconds` like any other.

**Cost.** If the root's stores restart within a minute of a worker's leaving, statements wait 12 s.

**Test.** `tests/test_old_disks.py::test_a_replaced_coordinator_asks_the_workers_that_it_saw_leave_before_it_believes_an_old_disk`

**Found by** a tester of an earlier fix.
