# A commit is acknowledged that no worker remembers

Lost data. Fixed.

**How it showed.** With the only worker down, a view was replaced. The machine of the store and the coordinator went back, and the old view was served, with the worker present.

**Cause.** A commit counted as witnessed if no worker was connected. With two stores or a bucket it never waited for one. And a worker answered before it had written its record, which it never synced.

**Fix.** While the root lists a worker, every commit that clients can see waits for one, on any kind of store. A change waits before it is proposed, so a cancel or a timeout leaves nothing behind.
If the last worker goes in the middle, the change ends after 2 minutes as "may have been saved". A worker answers once its record is synced.
`recover` gives up the lost workers, but only if it is run after the latest commit, and the loss of the last worker causes one.

**Wrong guess.** At first only a worker that had joined counted. That stopped the writes of a successor whose workers know only the old address. The coordinator now calls such workers, as it does to fence.

**Cost.** DDL needs a worker after the last has crashed. Each commit waits for the quickest worker's `fdatasync`, and for 2 s if every worker's disk hangs. A commit that has to call its witness takes up to 0.2 s longer.

**Test.** `tests/test_witnesses.py::test_a_change_waits_for_a_worker_and_can_be_cancelled_meanwhile` and the two after it, and the simulation's `UnwitnessedWrite`.

**Found by** the outside review of known issues at a3f88f76.

**Two outside cases need a correction.** Those of se1 and kn29 commit while the only worker is paused or dead, which is what this fix forbids. Their copies in `tests/test_what_lasts.py` and `tests/test_table_cache.py` keep every assertion, and gain one line:

```diff
         cluster.workers[0].pause()     # worker.kill() in kn29
+        cluster.give_up_workers()
```
