# An old disk is served if its only witness joined later

Lost data. Fixed while that worker runs. Open while it is out of reach.

**How it showed.** Worker A crashed, and the machine of the store and the coordinator was snapshotted. B joined, and witnessed a write. The machine went back, A returned, and the old state was served while B was down.

**Cause.** A start waits only for the workers that the old root lists. It also decided as soon as the last of those had called, even if B was running and about to call.

**Fix.** A start on stores that may be old listens for 1 s in any case. Workers call at least every 0.5 s. No promise rests on that time. B still stops the coordinator whenever it arrives.

**Why the rest stays.** Take two runs that are equal up to the snapshot. In the first, the power fails then, B never exists, and every node returns. The second is the one above.
At the start, each node in reach has the same disk and gets the same messages in both. The first run must be served, since nothing was lost. So the second is served too, whatever a start does.

That leaves not acknowledging the write, until a node that the old root names has learnt of B. A is the only such node outside the machine, and may be gone for good.
So a cluster whose workers had all been replaced would take no write without an operator, whose word would go back with the disk and so protect nothing. After a scale-down to no worker, there is no such node at all.
What does help is a second machine that the old root names: another store, or a worker that outlives the change.

**Cost.** Such a start takes 1 s.

**Test.** `tests/test_witnesses.py::test_an_old_disk_is_not_served_while_a_worker_that_joined_later_is_calling`. The rest is an expected failure in `tests/known_issues/test_open_known.py`.

**Found by** the outside review of known issues at a3f88f76.
