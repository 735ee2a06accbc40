# A worker that served a drill stops the live coordinator

Crash. Fixed.

**How it showed.** A drill's worker joined the live cluster with its folder. The coordinator exited, said that its store had gone back, and did so again at each start.

**Cause.** Any commit that the root lacks counted as lost. Nothing said that this one was made on a copy.

**Fix.** A takeover by `recover` or a restore, with no worker that remembers the cluster, begins a branch. The ids of its coordinators carry the time at which it began, and whether the stores were a copy.
A worker from a branch on a copy that is later than the coordinator's own is refused like one of another cluster. No stored format or message changes.

Calling every recovered history's workers strays would be unsound, since live clusters use `recover` too. So these still stop a coordinator: its own memory, a listed worker's at a start,
one from a branch on stores that were not moved, and one from any earlier branch, such as the original's worker at a copy.

**Cost.** A cluster that has really moved to a copy, without any of its workers, looks like a drill. If all the old machines start again, a new worker does not stop them.
A drill's worker still stops a live cluster that has itself begun a branch since, as does that of a drill of an earlier version, or of a bucket.

**Test.** `tests/test_store_upkeep.py::test_a_worker_that_served_a_drill_does_not_stop_the_live_cluster`, and the next one there.

**Found by** the outside test of backups at a3f88f76.
