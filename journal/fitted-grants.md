# Fitted grants

**Decision.** While queries share a worker, a task's grant follows what the planner expects it to read and hold. Slots then give up to half of their memory to the reserve.
A query that outweighs the attempts at its task's home does not wait for that home. The watchdog gives free pages back, and allocations go on meanwhile.
**This helps on slow links and in bursts. It shows no gain for the analysts, whose goal is still missed.**

## The problem

[One rule for sharing](one-rule-for-sharing.md) met its goal in the model, and missed it up to sixfold on real processes. So `benchmarks/analysts.py` now follows the critical path of each slow query.
These are percent of the slow queries' time, in one run of 50 s on a quiet machine of 32 cores, before this change. "Core" is whatever an attempt spent neither computing nor waiting for I/O.

| Class, CPU s | Before its last task began | Core | CPU | I/O | Retries |
|---|---|---|---|---|---|
| To 0.1 | 5 | 40 | 24 | 21 | under 5 |
| To 1 | 33 | 24 | 19 | 18 | under 4 |
| To 10 | 43 | 28 | 14 | 7 | 6 |
| To 100 | 60 | 30 | 8 | 1 | 0 |

The first column includes a query's own earlier rounds of tasks. The attempts showed four causes:

- **Grants ignored the task.** Most took 2 to 18 MiB of their 82, and the job's took 26 to 88 of 462. Yet a join that needed 177 got 82, spilled 800 MiB, and used 2.5 times its CPU.
- **A scan of 0.3 CPU s ran one task at a time,** for 0.8 s where it takes 0.024 alone. Its guess made it too large to be short. It then seems to have waited for its homes, though other workers had room.
- **Allocations waited for purges.** Freed pages are kept until the worker nears its ceiling, and were then given back under the lock that every allocation passes, perhaps by one of the job's nice threads.
  Sampling the threads of workers of 1 GiB found 84 such stalls in 40 s, of up to 23 ms. A purge grows with the worker.
- **Caches are never warm.** Queries used 1.2 to 1.5 times their CPU alone, also without kills, and nearly every slow one read from the store.

Admission, planning and the detection of a killed worker were each under 7%. Without kills, the smallest class's p99 was still 3.1.

## The design

| | Before | Now |
|---|---|---|
| A grant in the reserve | A fixed part of it | At least 16 MiB and twice what the task holds. Beside slots, at most that and twice what it reads |
| A task that fits nowhere | Spills | Waits while its query's attempts or any slots are coming free, and then spills |
| A slot | A fixed size | Down to half of that, if another query has used the reserve within 10 s |
| What a query may borrow | A quarter of the reserve for each step of weight, and an attempt for each core | Half for each step, what the slots leave over, and an attempt for each slot |
| What an attempt counts for in its query's share | Its bytes | At least a slot, unless the query is short |
| The guess at a task's CPU | The bytes that it reads | Those and the cost of its operators |

Grants still never add up to more than a worker's memory, and a query that is alone gets no less than before.
We did not overcommit, since an attempt's limit decides its output's segments, and a wrong guess would then stop other queries' attempts.

## What each step gained

`benchmarks/analysts.py --duration-s 50` on 30 million orders and 32 cores, one run of each, in one build with switches. Each cell has a class's median and p99 slowdown.
The largest classes have about 25 and 3 queries, so their p99 is their worst.

| | To 0.1 CPU s | To 1 | To 10 | To 100 | The job |
|---|---|---|---|---|---|
| Before (the host took 1% of the cores) | 0.3; 5.3 | 1.6; 11.9 | 2.5; 4.9 | 3.0; 3.8 | 1.95 |
| Fitted grants in the reserve, and the better guess (the host took 5%) | 0.6; 6.6 | 2.1; 11.9 | 2.7; 10.0 | 5.1; 5.4 | 2.39 |
| The same without kills | -0.1; 3.1 | 1.2; 8.2 | 1.9; 4.2 | 2.4; 3.0 | 1.59 |
| With kills, fitted slots, more lending, and no wait for homes | 0.2; 4.4 | 1.6; 6.1 | 2.6; 4.8 | 2.2; 4.0 | 1.73 |
| **As committed,** in a later build on another machine (the host took 0.5%) | 0.4; 6.7 | 1.8; 15.5 | 2.2; 12.7 | 4.7; 5.4 | 1.86 |
| Again (the host took 1.3%) | 0.3; 5.3 | 1.7; 10.3 | 3.0; 18.4 | 3.9; 4.5 | 2.09 |

Fitting only the reserve gained nothing that shows through the noise, and one join still spilled. With the fourth row's three changes, which we did not time apart, the second class's wait for
its last task fell from 33% to 7%. That draft let every query but the largest skip its homes, which would cost a job its locality, and cut slots to a third.
The committed code did not keep that draft's gain: scans of many small tasks again ran only 2 to 11 at a time. Its narrower rule for homes is the first suspect, and counting borrowed attempts
as slots the second. The host's interference is the third, since the best runs were those from which it took next to nothing. No slow query that we looked at spilled.
"Core" is still nearly half of the smallest class's time, so purges were not its main cause. [A later trace](waiting-for-a-heavy-task.md) divides it.

These are single runs on 32 cores, with S3 and capped links. The first of each pair is the draft: the row "Before" for the mix, and the next for the rest.

| | Draft | As committed | Goal |
|---|---|---|---|
| The interactive mix beside the job: median; p99, s | 0.041; 0.52 | 0.042; 0.37 | 0.045; 0.2 |
| … the job over its time alone | 0.86 | 0.93 | 1 |
| The slowest of twelve newcomers beside a job that its links bound, s | 1.16 | 0.90 | 1.2 |
| The worst slowdown of three cold queries there | 2.6, as another user | 2.06, as the job's user | 2 |
| That job over what its link needs | 1.23 | 1.24 | 1.23 |

**A wrong turn.** We first mended a heavy query's floor within its user by counting attempts. That gives a burst of short queries no more attempts than their user's job has.
An interactive mix with bursts of 300 cold queries beside the job then had a p99 of 0.52 s, where the lanes had 0.31. We suspect that count, and so short attempts count only their bytes.
