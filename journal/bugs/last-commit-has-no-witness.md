# A single store goes back by a moment as its coordinator dies, and the standby serves it

Lost data. Fixed.

**How it showed.** Workers heard of commits up to 100 ms after they were acknowledged, and a standby up to 500 ms. If the coordinator died then, and the only store
came back without its last commits, no node that was left knew of them.

**Cause.** The coordinator's own folder was the only witness that a commit waited for.

**Fix.** With a single store of ours, a commit is neither shown nor acknowledged until a worker has said that it remembers it. If none does within a second, commits
stop waiting until one answers again, so that a cluster without workers can still be changed.
At first the commit that only begins a write waited too, which held up the start of a write for a second beside a paused worker. No client can see
such a commit, and it no longer waits.

**Cost.** A round trip to the nearest worker for each commit on a single store, and a message to every worker. The workers' protocol has a new message.

**Test.** `tests/test_old_disks.py::test_a_worker_knows_of_each_commit_on_a_single_store_before_it_is_acknowledged`, `test_the_start_of_a_write_waits_for_no_witness`, and
`tests/test_catching_up.py::test_a_single_disk_that_goes_back_at_random_under_writes_and_failovers_is_never_served`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
