# A bucket that was put back is served before a late worker is heard

Lost data. Fixed, but for the starts below.

**How it showed.** A coordinator without its folder served the old definition of a view, while the worker that remembered more was down.

**Cause.** A bucket has no incarnations, so it always counted as never restarted, and its root listed no workers. With `--standby`, an empty folder also took its memory from the lease, which comes back with the bucket.

**Fix.** The root lists workers on a bucket too, and a start hears them all. It calls them itself, so a coordinator can still be moved. A lease gives a memory only once it is seen to be renewed.
On a bucket, `recover` holds for one commit, and the takeover deletes it.

**What is left.** Three starts do not hear everybody: a standby's, and that of a coordinator with its own folder, after a stop in good order or beside a listed worker that still runs.
They are wrong only if the bucket goes back to where that node's memory ends, as with a snapshot of its volume, and then only until a node that knows more calls.
To close that, every failover that loses a worker, and every redeployment with new addresses, would need an operator.

**Cost.** On a bucket, `recover` is needed if a listed worker is gone for good, and the coordinator has lost its folder or all nodes have crashed. Each join and departure is a commit.

**Test.** `tests/test_witnesses.py::test_a_bucket_that_was_put_back_is_not_served_before_a_late_worker_is_heard` and the two after it. The simulation has no bucket.

**Found by** the outside review of known issues at a3f88f76.
