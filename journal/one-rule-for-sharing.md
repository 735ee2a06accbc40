# One rule for sharing the cluster

**Decision.** Whatever comes free goes to the team that holds least for its weight, then to such a user in it, then to such a query of that user's.
A query's weight halves whenever its service grows fourfold. A query that outweighs the running attempts starts in the workers' reserve of memory, and they pause for it.
It replaces [the two lanes](fair-sharing.md). **The goal, three times a query's time alone at the 99th percentile, holds in the model and not on a real cluster.**

## The problem

A query of over 1 CPU s was treated like the job. It waited for one of the job's slots, which may take seconds to come free, and then shared cores and links evenly.
Passing, seniority, widening and the detection of floods each mended one thing that the lanes got wrong.

## The design

| What | Who gets it | The floor |
|---|---|---|
| Slots and memory | Whoever holds the fewest bytes for their weight. Nothing is billed, so nothing is refunded | A user's least weight is owed half of what that user holds. Small grants leave one slot |
| The reserve, a fifth of the memory | Short queries, and half of it for each step of weight above the least. [Grants are fitted](fitted-grants.md) to their tasks | |
| Cores | The greatest weight. Others pause between batches, and are nicer | A quarter of the cores, after a second without |
| Downloads and pushes | A request counts those of a lower weight only in proportion | A quarter of the window |

A query's weight does not count between users' slots. If it did, 300 users with small queries would take them all from the job. It counts on the cores and links instead.
The store does not know weights, and neither does a worker that receives pushes or serves fetches.

## In the model

`scheduler/tests/scheduler/analysts.rs` has 8 workers of 4 cores, an endless job, and 25 analysts on a quarter of the cores for 1,500 s. Two thirds of the planner's guesses are wrong tenfold.
It has no links, caches or faults. Each figure is the 99th percentile of a query's time, less 50 ms, over its time alone, beside job tasks of 0.3 s and of 5 s. Queries of under 0.1 CPU s never needed the 50 ms.

| | To 1 CPU s | To 10 | To 100 | The job |
|---|---|---|---|---|
| Two lanes | 4.7; 30 | 5.2; 32 | 3.8; 8.9 | 1.31; 1.32 |
| One rule, pausing, with weights that never rise | 0.6; 0.6 | 2.7; 3.8 | 3.1; 4.1 | 1.31; 1.32 |
| … and real use overrides a guess | 0.7; 0.7 | 2.9; 3.0 | 3.5; 3.0 | 1.31; 1.32 |
| **… and a guess counts for 16 s at most** | 0.7; 0.7 | 2.3; 2.4 | 2.5; 3.0 | 1.31; 1.32 |
| The same, but stopping | 2.1; 2.6 | 4.0; 4.4 | 3.0; 2.9 | 1.41; 2.38 |

The middle rows are drafts without commits. Stopping waits for a tick, gets only half of the slots, and throws away the job's work, so pausing is the default.

## On a real cluster

`benchmarks/analysts.py --duration-s 75` on 30 million orders and a quiet machine of 32 cores, three runs of each build in turn. The lanes are 60de337f. The slowdowns are as above.

| | Queries | Lanes: median | One rule | Lanes: p99 | One rule |
|---|---|---|---|---|---|
| To 0.1 CPU s | 4,000 | 0.4, -0.1, 0.1 | 0.4, 0.3, 0.2 | 5.1, 3.0, 3.8 | 3.2, 4.6, 5.5 |
| To 1 | 320 | 1.6, 1.8, 2.0 | 1.4, 1.7, 1.7 | 18, 24, 13 | 8.0, 13, 10 |
| To 10 | 35 | 2.1, 2.4, 2.7 | 2.3, 3.2, 2.7 | 8.9, 10, 8.4 | 19, 10, 7.2 |
| To 100 | 5 | 2.5, 2.6, 1.7 | 5.1, 3.5, 2.5 | 4.9, 4.8, 3.6 | 5.4, 5.5, 3.3 |
| The job, over its time alone | | 1.8, 1.9, 1.5 | 1.6, 1.9, 2.2 | | |

Only the second class has clearly gained. The largest class and the job may have lost. We suspected these causes, and [measured them later](fitted-grants.md):

- This job takes 50 CPU s in short tasks. It weighs as much as the largest class, and is the case in which the lanes did best.
- A worker loses its disk every four seconds, and the job empties the cache of columns. On a busy machine, queries used 1.1 to 1.5 times their CPU alone.
- The reserve has only three places on a worker of two cores. On that busy machine, a last task of 1 ms once waited a second for one. Its grant was far more than it needed.
- A medium scan waits up to 300 ms for the worker that has cached its files, which is several times its time alone.

On slow links, these are single runs of an earlier draft, in the tests' profile. Their workers claimed 16 cores and had five, on a machine with a load of over 100, so small differences are noise.

| | Lanes | Pausing | Stopping |
|---|---|---|---|
| A cold computation, join and scan beside the job, over their times alone | 1.6, 2.5, 1.2 | 1.9, 1.8, 1.4 | 1.6, 1.6, 1.4 |
| The slowest of twelve newcomers, whose query takes 0.8 s alone, s | 3.8 | 2.6 | 1.9 |
| The job, over what its link needs | 1.42 | 1.47 | 1.42 |

So stopping was no worse there, and the default rests on the model. Beside 15, 16 and 40 users' long queries, a query took 0.5, 0.8 and 0.4 of what even shares would give.

## What went wrong on the way

- **A query with long tasks borrowed the reserve,** kept it, and was then the first to be stopped. It is lent only for tasks that are expected to take under 2 s.
- **A query that was guessed too small took every place in the reserve.** It now leaves one for each step of weight above it. Our first form of that let a flood of
  the smallest queries shut it out, since it never saw so many places free. Places that greater weights hold now count as left.
- **Tasks that used no CPU took turns for nothing,** and the clock stood still. A turn costs at least 5 ms.
- **A floor of 100% was never unmet,** since it was taken of what is held.
- We had meant to drop niceness. But a pause does nothing for the threads that move bytes, or between workers that share cores. We did not measure either alone.
- **Three tests were loosened to fit, and are strict again.** A long task beside endless ones [lost its luck](taking-turns.md#fewer-tasks-sooner). A heavy query got 0.40 of its user's
  time in a storm of cancels, since the storm's grants were small. They now count as slots. And a worker without a reserve made a short query wait for 3 s of standstill, which is now 250 ms.
