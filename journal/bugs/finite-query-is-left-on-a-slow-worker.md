# Beside endless queries, a query is left on a slow worker for over ten minutes

Hang. Open.

**How it showed.** In about one of 75,000 seeds of the simulation that spares nobody. One of a few workers is twenty times slower than the others, hangs or fails,
and endless queries fill every slot. The finite query does get on, but its slot is on the bad worker.

**Cause.** Shares are counted in slots, as if all were worth the same. A straggler gets a duplicate only on an idle core, and an endless task on the
well worker is protected for twice as long as it last ran, which is what lets a long finite task end.

**Fix.** None. [Two other causes](task-waits-anew-for-every-try.md) of such waits are fixed. For this one the scheduler would have to compare
workers' speeds, and tasks that all run on one worker give it nothing to compare with.

**Test.** `tests/known_issues/test_scheduling.py::test_a_query_ends_in_time_beside_endless_ones_and_a_worker_that_is_slow`
