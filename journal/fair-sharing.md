# Fair sharing and admission

[One rule](one-rule-for-sharing.md) has since replaced the lanes.

**Decision.** Queries are sorted into two lanes by the CPU that they turn out to need. Every worker keeps slots and memory
for both, and the kernel prefers the short lane. Within a lane, users share evenly, and a user's oldest queries go first. Only queries that have proved large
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

Within a lane, the user who has had the least CPU goes next, and then that user's query that has had least, unless an
[older one is short of its part](#starvation). A task is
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
would keep the whole cluster busy for a quarter of a second. Four had places, and a user who had none got one anyway, up
to 16, until [that starved others](#two-ways-to-starve). More would finish no sooner in total, and all their exchanges would be in the spool together. The rest show as
`queued`, and can be cancelled.

Tasks are never sent before there is room for them, so overload lengthens a queue in the coordinator and nothing else. At
1,000 queries the next is refused at once with 53300, unless its user has fewer than four. `tests/test_crowds.py` fills the
queue, is refused, gets in as another user, and then sees every query answered.

### Two ways to starve

Both were seen on a running cluster, and both were then reproduced in `sharing.rs` before they were mended.

- **Refunds.** An attempt was billed for its wall time while it ran, and refunded down to its CPU when it ended. A job that waits for its downloads thus
  drove the queue's clock far ahead, and then fell back behind it. Newcomers start at that clock, so a query of 0.4 s waited up to 53 s.
  We first meant to keep provisional bills out of the clock. But then an endless task's bill is never settled, and a newcomer has an hour's credit against
  a user whose one task has run for an hour. So nothing is refunded now: an attempt costs its CPU or the time for which it held its slot, whichever is more.
  The guess that is billed at its start is capped at 2 s, since it cannot be taken back.
- **Sixteen places.** Sixteen users' long queries shut out every other large one for as long as they ran. Rotating the places would have needed a second
  account of service. Places are now counted for each user alone: four, and no limit for the cluster. The price is that more large exchanges can exist at once.

## Under overload

Clients of one user that ask again as soon as they are answered, on a busy machine, one run:

| Clients | Queries a second | Their mean wait | Another user's median |
|---|---|---|---|
| 64 | 1,024 | 63 ms | 44 ms |
| 300 | 1,082 | 277 ms | 46 ms |
| 900 | 1,027 | 876 ms | 55 ms |

Our own benchmark first gave a p99 of 0.35 to 0.57 s beside the job, where an outside driver gave 0.12 s. Its analysts shared a task
with the check of the job's answer, and stood still meanwhile. On a task of their own they see 0.09 to 0.14 s.

## Starvation

We had said that a heavy query is never starved, and had a test of slots to show it. Two kinds of traffic proved that false.

- **A storm:** for 30 s, 300 queries of the job's own user, a twentieth of them heavy, are cancelled and sent again. The job
  ended only after the storm did.
- **A flood:** 300 `pgbench` clients ask short queries without pause. The job took five times as long.

There were three causes.

1. **Newcomers took every turn.** A new query has been served least, so it goes next. With enough of them the queue's clock
   stands still, and an old query is never the least served again. In a model the job got 2% of the slots. Letting the clock
   advance with all service raised that to 2.4%, and we dropped it: whatever the clock does, each newcomer is owed one turn,
   and they can arrive faster than turns do. Only age can settle it. A user's oldest waiting query is now made up to half of
   that user's slots, the next to a quarter and the third to an eighth. The rest go by service, as before. The model gives 51%.
2. **A user's bill went with their last query,** so cancelling wiped it. Among 19 users who did, the job got 2% where its share was 5%.
   Bills now last until the lane is empty, and it gets 5.5%.
3. **The job had its slots and no cores.** Five threads at nice 10 get 6% against eight ordinary ones. So yielding is now for
   bursts only. Once short queries have held all of a worker's cores for 2 s, heavy attempts start there at ordinary priority, which is 38%.

The main job's seconds, on a busy machine where it took 3.1 to 5.1 s alone. Each figure is one run:

| | In the storm | In the flood | The flood's queries a second |
|---|---|---|---|
| Before | 35.1, 35.8 | 16.2 | 1,851 |
| Bills, and no yielding to a flood | 34.8 | | |
| Bills, and the oldest first | 16.5 | 16.7, 13.9 | 1,568, 1,799 |
| **All three** | 16.1, 9.5 | 7.0, 6.5 | 1,738, 1,627 |

The storm's short queries had a median of 0.12 to 0.13 s and a p99 of 1.1 to 1.2 s in every row. The middle rows are the last with one
constant changed, so they have no commits.

On a quiet machine and under ordinary traffic, we could [measure no cost](earlier-benchmarks.md#short-queries) beyond the noise.

We weighed giving the oldest query of all a part of the cluster, whoever its user. That is one rule where we have two, but then one
user's runaway join takes from everybody else for hours. Within a user, age costs no other user anything. It does cost that user: of
four heavy queries the youngest gets an eighth, not a quarter, while the first ends sooner.

The fix first seemed to do nothing: the job still took 31 s. `system.stages` showed that its last stage had ended at 17 s. The driver
was reading the result on one of 300 Python threads. The table is from a client in a process of its own.

## Half an hour of it

[`benchmarks/soak.py`](../benchmarks/soak.py) keeps 300 clients asking 150 queries a second beside heavy ones, on 3 million
orders and four workers of 2 cores. A third of the queries are given up, and a worker is killed every few seconds. It fails if a
figure grows from the middle ten minutes to the last ten. Its first two full runs had the same limits and workload:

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

A third run followed the cures for starvation (85b5f0e), on 8 cores of a machine whose other cores were busy. It passed: 269,549 queries, none
wrong, and 360 workers killed, 104 of them busy. From the middle third to the last, the p99 went from 48 to 40 ms, the coordinator from
123 to 124 MiB, and open files from 446 to 474.
