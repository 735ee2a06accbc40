# An idle cluster says that it is ready with an emptied store, so replacing disks one at a time loses tables

Lost data. Fixed.

**How it showed.** On a cluster that had run no statement for 30 s, one store of three was started with an empty folder. `/ready` went on saying 200, so the next disk was replaced too. The files that those two had in common were gone.

**Cause.** An idle coordinator checked its stores only every 30 s, to save requests that our own stores do not charge for. And nothing told an operator that a store had caught up: `/ready` looked only at the workers.

**Fix.** Our own stores are checked every second, however idle the cluster is. With several, `/ready` waits for a check of them all that began after it was asked, and says 503 unless each has its files.
Requests share those checks, since they need no login. The documents say to wait for it between disks.

**Cost.** `/ready` reads the root and each store's mark, and says 503 while any of several stores is away, though queries may still work. `/health` is unchanged, and so is S3.

**Test.** `tests/test_catching_up.py::test_the_next_disk_may_be_replaced_as_soon_as_the_cluster_is_ready`

**Found by** a tester of the operator's tools.
