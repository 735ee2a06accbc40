# Fair sharing and admission

**Decision.** Queries are sorted into two lanes by the CPU that they turn out to need. Every worker keeps slots and memory
for both, and the kernel prefers the short lane. Within a lane, users share evenly. Only queries that have proved large
wait for admission. There is nothing to configure.

## The problem

The nightly job can fill every core and all memory, in tasks of a tenth of a second or more. A 10 ms query has two or
three stages. If each waited for a slot, the wait would be most of its time. Yet 300 analysts must not stop the job, and one
analyst's hundred queries must not hold up another's one.

## Slots and memory

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| One queue, short queries first | A short task still waits for a long one to end, and a flood starves the job |
| Stop a long task to make room | Its work is lost, hundreds of times a second. It is kept for tasks that hold the cluster for seconds |
| Workers set aside for short queries | That is the second cluster. They idle at night, and are too few in a burst |
| Classify by the planner's estimate, or by who asks | A wrong estimate puts a runaway join in the fast lane for good, and pools need tuning |
| Two lanes on every worker, by CPU used and in sight | Chosen |

A query leaves the express lane once its CPU, used or expected of its planned stages, passes 1 s. On a worker of 4 cores and
2 GiB, bulk attempts have five slots of 228 MiB. They can never take the last 285 MiB, which is four express attempts, and
express attempts always leave one bulk share. So the worker runs more threads than it has cores, and the kernel decides.

Within a lane, the user who has had the least CPU goes next, and then that user's query that has had least. A task is
billed when it starts, at its stage's average, and corrected when it ends. Otherwise one query would take every free slot
before its first bill. `crates/scheduler/tests/scheduler/sharing.rs` holds the shares to within a tenth.

## Cores

Bulk attempts began at nice 10. That settles their share, but since Linux 6.6 a thread that wakes may have to wait out the
running one's slice whatever its niceness, and a short query wakes a dozen threads in turn.

The interactive mix at 100 a second with a burst of 300, beside the main job, on a quiet machine of 32 cores. One run of
20 s each, 2,300 queries:

| Bulk attempts run as | Median ms | p99 ms | The job alone, s | Beside the mix, s |
|---|---|---|---|---|
| Nice 10 | 30.5 | 157 | 4.24 | 4.1 to 5.4 |
| Nice 10, slices of 20 ms | 25.0 | 125 | 3.82 | 4.1 to 4.5 |
| **`SCHED_BATCH`, nice 10, slices of 8 ms** | 24.5 | 119 | 3.96 | 4.0 to 4.4 |
| `SCHED_BATCH`, nice 19, slices of 20 ms | 23.2 | 114 | 3.93 | 3.9 to 4.4 |
| `SCHED_IDLE` | 21.7 | 91 | 4.20 | 4.0 to 5.0 |

A longer slice helps because the kernel lets a thread with a shorter one cut in. Each row was one call with other
arguments, so none has a commit of its own.

`SCHED_IDLE` is the fastest, and we did not take it. Its weight is 3 against 1024, so a flood of short queries, or any other
program on the machine, would stop the job altogether. Nice 19 has the same fault in a milder form, for 5 ms.

We had expected `SCHED_IDLE` to bring the median down to that of an idle cluster, about 10 ms. It did not, so most of what is
left is not waiting for bulk threads. We did not find out how it divides between shared memory bandwidth and the threads
that move the job's bytes.

## Admission

A limit on running queries would make short ones wait behind long ones, so there is none. A query needs a place only once it
would keep the whole cluster busy for a quarter of a second. Four have places, and a user who has none gets one anyway, up
to 16. More would finish no sooner in total, and all their exchanges would be in the spool together. The rest show as
`queued`, and can be cancelled.

Tasks are never sent before there is room for them, so overload lengthens a queue in the coordinator and nothing else. At
1,000 queries the next is refused at once with 53300, unless its user has fewer than four. `tests/test_crowds.py` fills the
queue, is refused, gets in as another user, and then sees every query answered.

## Under overload

Clients of one user that ask again as soon as they are answered, on a busy machine, one run:

| Clients | Queries a second | Their mean wait | Another user's median |
|---|---|---|---|
| 64 | 1,024 | 63 ms | 44 ms |
| 300 | 1,082 | 277 ms | 46 ms |
| 900 | 1,027 | 876 ms | 55 ms |

Among the 300 the main job took 28 s, against 7.5 s before them.

It fares worse among 300 queries of its own user that are cancelled and sent again without pause, a twentieth of them heavy. It
took 35 s in a storm of 30 s, so it made little progress until that ended. In a model of the storm the job got 2% of the slots where
its share was 10%. Letting the queue's clock advance with all service raised that only to 2.4%, so we dropped the change. Our next
suspect is that a cancelled newcomer leaves before it has paid for the tasks that it started. This is not solved.

Our own benchmark first gave a p99 of 0.35 to 0.57 s beside the job, where an outside driver gave 0.12 s. Its analysts shared a task
with the check of the job's answer, and stood still meanwhile. On a task of their own they see 0.09 to 0.14 s.

## Half an hour of it

[`benchmarks/soak.py`](../benchmarks/soak.py) keeps 300 clients asking 150 queries a second beside heavy ones, on 3 million
orders and four workers of 2 cores. A third of the queries are given up, and a worker is killed every few seconds. It fails if a
figure grows from the middle ten minutes to the last ten. It has been run in full twice, with the same limits and workload:

| Medians, middle third to last | At nice 19, on 32 shared cores whose load rose from 90 to 230 | Alone on 8 cores, at 84558a5 |
|---|---|---|
| Queries | 232,266 | 269,562 |
| Wrong or failed | 0 | 0 |
| Workers killed, and of those busy | 320, 224 | 359, 102 |
| Median ms | **12 to 346** | 5 to 4 |
| p99 ms | **1,179 to 13,111** | 41 to 38 |
| The worst minute's p99, ms | 61,878 | 60 |
| The coordinator's CPU for a query, ms | 1.7 to 1.2 | 2.6 to 2.3 |
| The coordinator's MiB | 239 to 249 | 142 to 143 |
| The store's MiB | 87 to 69 | 79 to 85 |
| The spared worker's MiB | 709 to 683 | 787 to 794 |
| Open files | 462 to 409 | 453 to 453 |
| Threads | 338 to 324 | 153 to 154 |
| Verdict | **Failed**, on both latencies | Passed |

The first run could not tell a drift from starvation, so the second had a machine to itself, and was made once. It shows no
drift, and we put the first down to starvation. The second also had a later build, so the machine was not the only difference.
A run of 12 minutes on an earlier build and a busy machine had failed too, with a median that went from 22 to 39 ms.
