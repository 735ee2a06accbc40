# Old disks are served while the only worker that remembers is late, and for good after a restart

Lost data. Fixed.

**How it showed.** The store and the coordinator went back together. The old state was served until the worker connected. If the
coordinator had restarted since, the worker was let in and the loss was never reported.

**Cause.** A coordinator waited 0.5 s for one worker. Revisions were compared as numbers, so an old state that had counted past its
witness looked newer.

**Fix.** The root keeps each earlier coordinator's id and last revision, and a remembered commit must be on that line. It also lists the workers. If the stores have restarted since the last commit,
a new coordinator waits for all of them. Earlier fixes gave up after 12 s, or after 45 s with under half of the workers, which only moved the line. Now only `crossdock recover` ends the wait.
A worker that the old disks do not list cannot be waited for: see [quorums](../quorums.md).

**Cost.** A power cut that destroys a worker needs one command. An ordinary failover costs nothing, and S3 is not affected.

**Test.** `tests/test_old_disks.py::test_old_snapshots_are_not_served_however_late_the_last_worker_is`, and the simulation in `crates/commit`.

**Found by** the outside review of 5eb2023.
