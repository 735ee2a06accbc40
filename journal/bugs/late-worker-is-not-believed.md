# Old disks are served while the only worker that remembers is late, and for good after a restart

Lost data. Partly fixed.

**How it showed.** The store and the coordinator went back together. The old state was served until the worker connected. If the
coordinator had restarted since, the worker was let in and the loss was never reported.

**Cause.** A coordinator waited 0.5 s for one worker. Revisions were compared as numbers, so an old state that had counted past its
witness looked newer.

**Fix.** The root keeps each earlier coordinator's id and last revision, and a remembered commit must be on that line. It also lists
the workers. If the store has restarted since the last commit, a new coordinator waits for all of them, for up to `--witness-seconds`.
A witness that is later still stops the coordinator when it comes. An old root may list no worker, or only some that have lost their disks. So until one is
heard that remembers anything, the coordinator waits up to 12 s too.

**What cannot be fixed.** A witness that is later than the limit. Take two runs: a power cut that destroys one worker for good, and one after which every other node has an
old disk, copied at such a moment, while that worker is slow. The nodes in reach have the same disks and hear the same in both. The first must be served, since the cluster is
promised to outlast the loss of workers, and so the second is too. An operator who prefers to wait can set `--witness-seconds` to years.

Nor is a worker waited for that joined after the old disks were copied, once the listed ones are heard with old disks of their own. No node in reach knows of it, so
no option helps. Waiting 12 s at every start or failover that follows a restart of the store would narrow that, and not close it.

**Cost.** Up to 12 s at a start that follows a restart of the store, if a listed worker is away or none remembers. An ordinary failover costs nothing.
The root gains `lineage` and `workers`.

**Test.** `tests/test_old_disks.py::test_a_store_that_has_restarted_is_not_served_before_its_witnesses_are_heard`, and
`test_a_witness_that_comes_late_is_still_believed`. What is left is in `tests/known_issues/test_disks.py`.
