# Leases and failure detection

**Decision.** A worker's connection is its registration. It sends a heartbeat every 100 ms, and each answer is a lease of
3 s on the worker's own clock. The coordinator duplicates a silent worker's attempts after 0.5 s, and drops it after 5 s.

The figures are from one 32-core machine that was busy, at a load average of 70 to 140. Large differences mean something
there, and small ones do not.

## Two questions, two timers

The usual design has one timeout, after which a worker is dead. It must be long, because being wrong is dangerous, and so
recovery is slow. We have two questions, and they do not share an answer.

- **When should the work be started elsewhere?** As soon as there is doubt. [A duplicate is safe](fencing.md), so being
  wrong costs only CPU.
- **When has the worker surely stopped?** Only the promise about cancelling depends on this, and no answer does. The lease
  must be under 5 s, and as long as that allows, because a lapse throws away all of a worker's attempts.

We built the single timeout too, by raising the 0.5 s to 5 s and turning off the duplicates for stragglers. The main job's
join and grouping at 3 million orders, on 6 workers of 1 core, the two builds in turn, in seconds:

| One worker is | Duplicates after 0.5 s | One timeout of 5 s |
|---|---|---|
| left alone | 0.48, 0.68, 1.09, 0.39, 1.93 | 0.42, 1.29, 0.45, 0.55, 2.03 |
| killed | 0.78, 1.60, 2.50, 1.04, 0.96 | 0.73, 0.91, 1.13, 2.52, 2.06 |
| paused | 1.04, 1.17, 1.21, 1.71, 1.46 | 6.21, 5.63, 5.79, 5.75, 5.88 |

A kill closes the connection, so no timer is involved. A pause cost one or two more attempts, and the undisturbed runs had
no false alarm, even on that machine. We did not build a detector that learns each worker's rhythm. It would buy fewer false
alarms, and those are what is cheap here.

## The lease

- It counts from when the answered heartbeat was **sent**. Counted from the answer, a lease that had waited in a socket
  would be fresh when a paused worker woke.
- It is checked before each order is obeyed, so a worker that wakes late starts nothing.
- Leases and stops share one ordered connection. A worker cannot renew without having seen every earlier stop, so a stop
  needs no acknowledgement and no retry.
- No clocks are compared. Each node measures only intervals of its own.

A worker that answers but cannot reach a store says so in its heartbeat. It is treated as silent, but is not dropped.

## When the fault is ours

Silence proves something only if we were listening. Twice we were not.

**A stage that starts on 600 workers.** Each task of a wide exchange names thousands of pieces, and 1,800 start at once.
They were spelled out on the two threads that also read heartbeats. The test `crowd.rs` has 600 workers that only pretend to
work. On 8 cores, with 2,400 tasks that each read 2,048 segments, and 77 MB of task messages:

| Tasks are spelled out | Longest wait for a lease, ms | Needless attempts | Seconds |
|---|---|---|---|
| On the control threads | 709, 472, 445 | 369, 0, 0 | 1.89, 1.56, 1.56 |
| On other threads | 412, 206, 161 | 0, 0, 0 | 1.78, 1.59, 1.47 |

The first row is at the edge of the 0.5 s, and an exchange of the target's size is larger. Stages of 128 tasks or more now
take the second way. Narrow ones do not, so a short query pays for no hop between threads. What is left of the wait is a
lease queued behind its own worker's tasks, which does not make the worker look silent. The coordinator still sends 16 bytes
for each piece, which is producers times consumers. That is the next limit.

**A paused coordinator.** The scheduler already forgave silence after a gap in its own ticks. But a pause of over 3 s also
lapses every lease, so every worker closes its connection, and each looked like a worker that had died under its tasks.
Three such pauses failed a long query with "3 workers died while running task". We found this by reading, and the
[simulation](the-simulation.md) confirmed it as soon as it could pause the coordinator. Now nobody is blamed for a
connection that closes within a lease of our own stall.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

| What happens | Queries in flight | If it does not pass |
|---|---|---|
| **A worker** is killed, with or without its disk, or all those of one machine | Its running attempts start again at once, elsewhere. What it had committed stands, and what is left with one copy [gets another](../docs/architecture.md#the-exchange) | |
| … is paused, or cut off from the coordinator | After 0.5 s its attempts get duplicates. The first to finish wins, and the other is never read | It stops its own attempts after 3 s, is dropped after 5 s, and rejoins when it can |
| … is cut off from a store | About 2.5 s after it first waits for that store, it gets no more work, and its attempts get duplicates. A few failed probes are not enough | It shows as `cut off` in `system.workers` |
| … is slow at one attempt | If that takes three times as long as its peers, and 0.5 s more, it gets a duplicate on an idle core. In the last twentieth of a stage, 1.5 times is enough. In the last eighth, on a large cluster that is half idle, three times their CPU time is | |
| … is four or more times slower than most | Usually within seconds, it loses its shards and tasks, as long as two others, and half of all, can take them. No link is judged while many are congested. It returns after three probes of its processor, disk and link. Each relapse doubles its time out, up to 5 minutes | It shows as `slow` in `system.workers`. `slow_reason` is `pauses` (the process keeps standing still), `processor` (other programs have its cores), `transfers` (others wait for its link or disk) or `tasks` (duplicates keep overtaking it) |
| … hangs on its disk, or cannot send to a store that it reaches | A late attempt that uses no CPU for 3 s runs elsewhere too, as often as that happens. Other workers take over its uploads after 5 s, and a second for each MiB | 53200 after about 2 minutes, for a task that no other worker is large enough for |
| … hangs so that it must restart, twice with no task won on its machine in between | It gets no work for 2 to 5 minutes, as long as half of the workers can take tasks | It shows as `hanging` in `system.workers` |
| … fails in any way while others push to it or read from it | They turn to another worker, or to the store. A damaged copy is passed over | |
| … is cut off from the other workers | Its outputs go through the store, and so do those that it needs | |
| … has a full or broken disk, or a wrong key | The task runs on another worker | 53100, 58030 or F0000, once it has failed four times and on more than half of the workers |
| … gets SIGTERM | It finishes what it has and takes no more. What only leaving workers hold is saved first, and the rest moves to workers that stay | It exits after `--drain-seconds` (25), which is then like a kill |
| Groups of workers cannot reach each other | Each worker avoids those that it cannot connect to. After three rounds of failed fetches in a query, all the inputs of a task that misses one go through the store. What only workers without a store hold is computed again | 53100 if the store has no room for those inputs |
| Half of the workers go at once | They go on with the rest. Outputs that lost both copies are computed again, and so is whatever might differ because of it. Lost attempts use up no retry budget | |
| Machines keep going, two or more at a time | From the first such loss, long queries save their outputs as they go, so each later one costs a few seconds of work | |
| No worker is left | They wait, as `queued` or `running`. Unless the last was stopped by SIGTERM, [commits wait too](../docs/backups.md#when-the-coordinator-waits) | 53000 after 10 minutes, and 58030 for a commit after 2 minutes |
