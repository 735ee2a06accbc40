# Beside endless queries, each of a query's tasks tries the broken worker first

Hang. Fixed.

**How it showed.** In one of a million seeds of the simulation that spares nobody. A query got one short task done every 15 s, and took over ten minutes.

**Cause.** A worker that fails every task always has room, so each new task goes there. It then claims a well worker, and may stop an endless attempt
only after 10 s. What one task learns of a worker is not passed on to the next, and the endless attempt has the slot again before that one asks.

**Fix.** Failures count against the worker too. A query that becomes [overdue](finite-query-is-left-on-a-slow-worker.md) gets a turn on a sound worker,
in which each of its tasks hands the slot to the next.

**Test.** The simulation's `a_query_ends_in_time_beside_endless_ones_and_a_worker_that_fails_every_task`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
