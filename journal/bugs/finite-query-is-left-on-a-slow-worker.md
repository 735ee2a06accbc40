# Beside endless queries, a query is left on a slow worker for over ten minutes

Hang. Fixed.

**How it showed.** In about one of 75,000 seeds of the simulation that spares nobody. One of a few workers is twenty times slower than the others, hangs or fails,
and endless queries fill every slot. The finite query does get on, but its slot is on the bad worker.

**Cause.** Shares are counted in slots, as if all were worth the same. A straggler gets a duplicate only on an idle core, and an endless task on the
well worker is protected for twice as long as it last ran, which is what lets a long finite task end.

**Fix.** [Two other causes](task-waits-anew-for-every-try.md) of such waits were fixed first. Now each worker keeps count of the time that its latest attempts
have lost, by failing, stalling, or taking over five times their CPU time. A query's time on a worker that lags counts as waiting. After a minute of
waiting it is *overdue*: it takes the room of long tasks on a sound worker, with a duplicate if need be, and keeps that room for 30 s.

Fresh seeds showed four faults in the first versions:
- A worker that keeps restarting looked sound and had room, so tasks died there until they were blamed. A worker is now sound only after 30 s.
- A task that had run long on a slow worker, which had finished nothing yet, was taken for endless. That now takes two workers.
- Tasks that had each run long once then took each other's room every 2 s. They now respect each other's turns.
- A task that needs the only large worker got no turn if that lagged. It does now.

**Cost.** On a cluster that long tasks fill, more of their work is lost: each waiting task may have two turns of 30 s at their expense.
In 48 simulated crowds of finite queries, those with tasks of 10 s took as long as before. With tasks of 40 s to 5 minutes, the whole crowd took from 7% less to 41% more
time, and in one case, 60 users on four cores, 77% more. A long task on a
worker that only seems to lag may get a needless duplicate. Each tick looks at every attempt once more.

**Test.** The simulation's `a_query_ends_in_time_beside_endless_ones_and_a_worker_that_is_slow`, `an_overdue_query_gets_a_worker_that_lags_if_no_other_is_large_enough`
and `overdue_queries_take_no_turn_on_a_worker_that_keeps_dying_nor_each_others`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
