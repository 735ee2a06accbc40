# Beside endless queries, a worker that hangs can hold a query up for over ten minutes

Hang. Fixed.

**How it showed.** In about one seed in 10,000 of the simulation that spares nobody. There were two workers: one hung, and several endless
queries filled the other. Tasks kept being tried, but the finite query missed the deadline.

**Cause.** The scheduler remembered trouble for each task, and not for each worker. So the bad worker, which always had room after a restart,
got new tasks, and each then needed a turn of its own on the good one. A task that was lost in the restart could go straight back.

**Fix.** [Better turns](endless-queries-hold-up-their-own-user.md) had only made it rarer. Now a worker on which attempts have stalled, and
one has ignored a stop for 25 s, is taken to hang, and its tasks prefer other machines. At the second time with no task won on that
machine, its successor sits out. A wait for a store ends with a stop, so a store that hangs takes no worker out.
Nor does a disk that hangs only where the attempt can be stopped: there each task still stalls first, and then runs elsewhere.

**Cost.** A machine that has been mended meanwhile stays idle for up to five minutes. `system.workers` has a new state, `hanging`.

**Test.** The script `machine_that_keeps_hanging_sits_out`, and the simulation's `queries_end_in_time_beside_endless_ones_and_a_worker_that_hangs`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
