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

A limit is needed because a worker may be gone for good after a power cut. But no power cut gives a file another inode or time of creation, and every program that copies a folder does.
So a store's incarnation now tells of both, and of its folder's path. If the root's stores have been given copies in place, the wait has no limit, unless some node already shows that they are old.

That alone made a cluster hang after a move of its store to another disk, or a restore into new workers, since a listed worker that is gone never comes. So workers notice copies of their own folders too,
and the usual limit counts from when the first comes whose folder is new or is no copy. That is the end of what can be told: a store that was moved while one worker died looks like one that was put back while that worker is slow.

**What cannot be fixed.** A snapshot of a volume, with a witness that is later than the limit. Take two runs: a power cut that destroys one worker for good, and one after which every other node is
given a snapshot from such a moment, while that worker is slow. The nodes in reach have the same disks, bit for bit, and hear the same for any length of time, so they act alike. The first must be served
in the end, reads and writes, since a new coordinator is promised to need only the stores. So the second is too, if the worker is slower than that. Refusing only writes, or waiting longer when no node has run
throughout, just moves the line between the same two runs. An operator who prefers to wait can set `--witness-seconds` to years.

Nor is a worker waited for that joined after the old disks were copied, once the listed ones are heard with old disks of their own. No node in reach knows of it. That run looks like the restore of a whole
cluster from a backup, which must be served.

**Cost.** Up to 12 s at a start that follows a restart of the store, if a listed worker is away or none remembers. If its folder is a copy, so are those of all the workers that come, and a listed worker is gone, the operator must add a worker or start the coordinator
once with `--witness-seconds 0`. A worker's `.crossdock` holds its own inode and time of creation, and its registration has one more field. An ordinary failover costs nothing. The root gains `lineage` and `workers`.

**Test.** `tests/test_old_disks.py::test_a_store_that_has_restarted_is_not_served_before_its_witnesses_are_heard` and the three after it, and
`test_a_witness_that_comes_late_is_still_believed`. For moves, `test_stores_that_were_moved_to_another_disk_are_served_though_a_worker_is_gone` and the test after it. What is left is in `tests/known_issues/test_disks.py`.
