# After a scale-down, a restart of the stores locks everybody out

Hang. Fixed.

**How it showed.** Three of five workers were retired, and the stores were restarted within a minute. From then on every login was closed after 15 s with no error, and a restarted coordinator opened no port. `/ready` said 200.

**Cause.** [An earlier fix](late-worker-is-not-believed.md) waited without a limit for half of the workers that the root lists. That list keeps a worker for up to a minute after it has left, and only a commit shortens it, which the wait held up.

**Fix.** The wait for half of the workers ends 45 s after the last of them came. A running coordinator confirms its epoch whenever a worker leaves. If that succeeds, the worker did not leave for a successor, and [is waited for only briefly](replaced-coordinator-asks-no-worker-that-it-saw-leave.md).
The time goes on counting if the statement that began the wait is cancelled. Meanwhile `/ready` fails, and a PostgreSQL login is told why before its time is up, as it now is when the store is away.

Taking a retired worker off the root's list at once was not done: a cluster that is stopped for a backup stops its workers first, and the backup would then list none of them.

**Cost.** Old snapshots of the stores and the coordinator are believed again if most workers are over 45 s late. A coordinator that starts within a minute of a scale-down to under half, on stores that have restarted, opens its ports 45 s later.
Each departure of a worker costs a read of the root.

**Test.** `tests/test_old_disks.py::test_workers_that_left_before_the_store_restarted_are_waited_for_only_briefly`, `test_the_wait_for_workers_that_went_with_the_store_ends_and_is_explained`, and `test_a_worker_that_is_gone_for_good_is_given_up`

**Found by** a tester of an earlier fix.
