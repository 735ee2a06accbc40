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

That limit is short, because a worker may be gone for good after a power cut. But queries are promised to finish only while half of the workers can be reached.
So `--witness-seconds` count from when half as many workers have come as the root lists, and until then the limit is 45 s. Having none [locked everybody out after a scale-down](scale-down-and-a-store-restart-lock-everybody-out.md). New workers count too: requiring the listed ones made a cluster hang after a restore into new machines.

No power cut gives a file another inode or time of creation, and every program that copies a folder does. So stores and workers notice copies of their folders. If the root's stores have copies, the limit also needs
a worker whose folder is new or is no copy. If all the listed workers come with copies, others that joined after the backup get up to 12 s. There is no wait without a limit once some node shows that the stores are old,
or if their folders are at other paths, which only an operator brings about.

**What cannot be fixed.** Half of the workers come with snapshots of their volumes, or with empty disks, and every one that remembers more is later than the limit. (With fewer in reach, the same holds after 45 s.) Take two runs. In the first, a power cut destroys half of the workers.
In the second, the cluster goes on from that moment and acknowledges a write. Then the stores, the coordinator and the same surviving half are given snapshots of that moment, and the other half are slow to return. The nodes in reach have the same disks,
bit for bit, and hear the same for as long as the slow ones are away. The first run must be served, reads and writes, after some time. So the second is too, if they are slower than that. Waiting for a majority
would break the first run, and a longer limit only moves the line. An operator who prefers to wait can set `--witness-seconds` to years.

The same holds for a worker that joined after the snapshots were taken. There the first run is a power cut from which every node returns, and no node in reach has ever heard of the late one.

**Cost.** After a restart of the stores that hold the root, a start takes up to 12 s longer if a listed worker is away, none remembers, or every folder is a copy. With fewer than half of the workers that ran in the last minute, it takes 45 s longer. With only copied folders
and a worker gone, the operator must add a worker or start the coordinator once with `--witness-seconds 0`. An ordinary failover costs nothing, and S3 is not affected.
A worker's `.crossdock` holds its own inode and time of creation, and its registration has one more field. The root gains `lineage` and `workers`.

**Test.** `tests/test_old_disks.py::test_a_store_that_has_restarted_is_not_served_before_its_witnesses_are_heard` and those after it, among them `test_a_snapshot_is_not_served_while_most_workers_are_away` and
`test_a_witness_that_comes_late_is_still_believed`. For moves, `test_stores_that_were_moved_to_another_disk_are_served_though_a_worker_is_gone` and the test after it. What is left is in `tests/known_issues/test_disks.py`.

**Found by** the outside review of 5eb2023.
