# A worker that served a drill stops the live coordinator

Crash. Open: a fix was undone.

**How it showed.** A drill's worker joined the live cluster with its folder. The coordinator exited, said that its store had gone back, and did so again at each start.

**Cause.** Any commit that the root lacks counted as lost. Nothing said that this one was made on a copy.

**What was tried.** A takeover by `recover` or a restore, with no worker that remembers the cluster, begins a branch. The ids of its coordinators carry the time at which it began, and whether the stores were a copy.
A worker from a branch on a copy that is later than the coordinator's own is refused like one of another cluster. No stored format or message changes.

Calling every recovered history's workers strays would be unsound, since live clusters use `recover` too. So these still stop a coordinator: its own memory, a listed worker's at a start,
one from a branch on stores that were not moved, and one from any earlier branch, such as the original's worker at a copy.

**Cost.** A cluster that has really moved to a copy, without any of its workers, looks like a drill. If all the old machines start again, a new worker does not stop them.
A drill's worker still stops a live cluster that has itself begun a branch since, as does that of a drill of an earlier version, or of a bucket.

**Why it was undone.** The outside test of disks at b99f07cc showed that it lost data. A cluster that had once been rebuilt from a backup went back to it, and the one worker that remembered more was dismissed as a drill's.
A restore after a move also refused the cluster's own workers. Branches now only tell a drill's coordinator from a successor. A sound fix needs the drill to say that it is one.

**Test.** `tests/known_issues/test_open_drills.py`. `tests/test_rebuilt_clusters.py` has the two cases that the fix broke.

**Found by** the outside test of backups at a3f88f76.
