# After a scale-down, a restart of the stores locks everybody out

Hang. Fixed.

**How it showed.** Three of five workers were retired, and the stores were restarted within a minute. From then on every login was closed after 15 s with no error, and a restarted coordinator opened no port. `/ready` said 200.

**Cause.** [An earlier fix](late-worker-is-not-believed.md) waited without a limit for half of the workers that the root lists. That list keeps a worker for up to a minute after it has left, and only a commit shortens it, which the wait held up.

**Fix.** A worker's departure is committed at once, and `crossdock recover` ends any wait ([quorums](../quorums.md)). Meanwhile `/ready` fails, and the log says for whom it waits.
The first fix ended the wait after 45 s, and so let old disks be served again.

**Cost.** A backup lists no worker if they were all retired before the coordinator stopped. Each departure costs a commit.

**Test.** `tests/test_old_disks.py::test_workers_that_left_before_the_store_restarted_are_not_waited_for` and `test_a_start_from_the_stores_alone_needs_no_command_after_a_scale_down`

**Found by** a tester of an earlier fix.
