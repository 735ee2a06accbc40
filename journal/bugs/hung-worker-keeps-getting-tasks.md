# Beside endless queries, a worker that hangs can hold a query up for over ten minutes

Hang. Open.

**How it showed.** About one seed in 12,000 of the simulation that spares nobody. In each that was looked at there are two workers, one
hangs or is very slow, and several endless queries fill the other. Tasks keep being tried, but the finite query misses the deadline.

**Cause.** The scheduler remembers trouble for each task, and not for each worker. So the bad worker, which always has room after a restart,
gets new tasks, and each then needs a turn of its own on the good one. Turns among long attempts grow ever longer.

**Fix.** [Better turns](endless-queries-hold-up-their-own-user.md) brought it down from 8 seeds in 3,000. Keeping tasks from a worker on which
others have stalled has not been tried. It must not take workers out when it is a store that hangs.

**Test.** `tests/known_issues/test_scheduling.py::test_a_query_ends_in_time_beside_endless_ones_and_a_worker_that_hangs`
