# A worker that served a drill stops the live coordinator

Crash (op10). Fixed, unless the live cluster has lost its proof since the backup.

**How it showed.** A drill's worker joined the live cluster with its folder. The coordinator exited, said that its store had gone back, and did so again at each start.

**Cause.** Any commit that the root lacks counted as lost. Nothing said that this one was made on a copy.

**Fix.** The ids of a recovered or restored cluster's coordinators name the coordinator whose root they began from. The root counts its latest *unbroken* takeovers: by a node that remembers its predecessor, on stores that had not all restarted.
If a worker's branch began within those, these stores have held our history ever since, so that branch ran on others. The worker is refused, unless the root lists it. The root then names the branch, so the proof outlasts a power cut.

**After a power cut** that proof was gone. So the root also counts takeovers *in place*, at which the first store, the coordinator and a worker all had their folders. Such folders may have gone back to snapshots,
so this excuses only a branch that began *apart*: on a copy, with no node that remembered the cluster. Its ids say so. A restore by the cluster's own nodes keeps its witnesses.
The cost: after a real move, the new workers do not stop the old machines if those all start again with their folders.

**What is left.** If a restart of the whole cluster has replaced every worker's folder or the first store's, or the coordinator has lost its folder, or the root is in a bucket, the worker still stops the coordinator.
It then shows just what the last witness of a rebuilt cluster shows after that has gone back to its backup. Only the operator could tell the two apart, by saying at `recover` that the copy is a drill.

**Cost of the fix.** After a real move, the new workers do not stop the old coordinator if that is started again, with its folder, on old stores that kept running. That cannot be told from a drill.

**An earlier fix.** A takeover by `recover` or a restore, with no worker that remembers the cluster, begins a branch. The ids of its coordinators carry the time at which it began, and whether the stores were a copy.
A worker from a branch on a copy that is later than the coordinator's own is refused like one of another cluster. No stored format or message changes.

Calling every recovered history's workers strays would be unsound, since live clusters use `recover` too. So these still stop a coordinator: its own memory, a listed worker's at a start,
one from a branch on stores that were not moved, and one from any earlier branch, such as the original's worker at a copy.

**Its cost.** A cluster that has really moved to a copy, without any of its workers, looks like a drill. If all the old machines start again, a new worker does not stop them.
A drill's worker still stops a live cluster that has itself begun a branch since, as does that of a drill of an earlier version, or of a bucket.

**Why it was undone.** The outside test of disks at b99f07cc showed that it lost data. A cluster that had once been rebuilt from a backup went back to it, and the one worker that remembered more was dismissed as a drill's.
A restore after a move also refused the cluster's own workers.

**Test.** `tests/test_drills.py`, and `tests/known_issues/test_open_drills.py` for the rest. `tests/test_rebuilt_clusters.py` has the two cases that the earlier fix broke.

**Found by** the outside test of backups at a3f88f76.
