# Where a small query's time goes beside the job

**Decision.** The lock that counts a worker's busy cores is never handed to a sleeping thread, and a task that waits for a shared hash table leaves its core to others. The scheduler's rules stay.
**In alternating blocks this about halved the two smallest classes' p99. The one pair of runs of `benchmarks/analysts.py` did not confirm that, and its goal is still missed.**

## The problem

[Half of a slow query's time](fitted-grants.md) was "core": neither computing nor waiting for I/O. The branch `share-trace` records each attempt's messages, pauses and time in the kernel's
run queue, and follows each query back through the attempts that led to its end. `perf` gave the stack of every sleep. Two of the sleeps were defects:

- **A priority inversion.** Every attempt takes one lock to start, to wait for I/O and to pause. `parking_lot` now and then hands a lock straight to a sleeping waiter, and paused threads were woken under it.
  If that waiter is one of the job's nice threads, all others stand still until the kernel runs it. We saw 200 such sleeps of up to 37 ms in one run of 8 s. Many had counted as I/O.
  It is now the standard library's lock, and threads are woken after it is released.
- **Waiters held cores.** While one task built a broadcast join's table, those that waited for it counted as computing. So they could have the builder paused.

These guesses were wrong:

- **The scheduler's rules.** We replayed the real queries' stages in its model, with homes, kills and cold caches. The four classes' p99 were 0, 1.2, 3.0 and 4.3 to 6.7, and no change of a rule moved them much.
- **Noticing a killed worker** takes 1 to 7 ms.

## What each change gained

8 workers of 4 cores on a quiet machine of 32, with 30 million orders. One cluster switched between the variants in blocks of 20 s, which had the same arrivals and kills. It did not inspect slow queries meanwhile.
Each figure is the p99 slowdown of one block, which in the larger classes is the worst of 85, 9 and 1 queries. The job alone took 2.35 s with a kill.

| | To 0.1 CPU s | To 1 | To 10 | To 100 | The job's median, s |
|---|---|---|---|---|---|
| Before (the host took 4% of the cores, and none in the other rows) | 4.8, 3.2, 3.7 | 6.4, 8.5, 12.1 | 2.7, 3.7, 3.1 | 3.7, 1.5, 2.1 | 4.15 |
| **Both fixes** | 2.6, 2.2, 2.4 | 4.5, 3.1, 5.1 | 1.8, 3.0, 2.4 | 1.2, 1.6, 1.8 | 3.7 |
| … and `SCHED_IDLE` for the heaviest | 2.0, 1.9 | 2.4, 4.8 | 1.4, 1.7 | 1.5, 1.4 | 4.05 |
| … and the rules of `share-exp1`: no wait for homes, slots cut to a third | 2.2, 2.5 | 5.6, 3.2 | 2.2, 3.2 | 1.4, 1.5 | 3.6, and 2.1 alone |
| … and lower guesses, and weights that may rise to short | 2.3, 2.6 | 5.1, 4.3 | 2.7, 2.9 | 1.3, 1.3 | 4.0 |
| Both fixes, with kills but no job | 1.1, 1.1 | 1.6, 5.3 | 1.3, 2.0 | 1.3, 1.4 | |

On six cores of a busy machine, the lock alone took the smallest class from 3.0 to 4.9 down to 1.9 to 3.0, in four blocks each. The join's fix added nothing to that p99, and cut a short attempt's mean time at locks from 1.8 to 1.4 ms.

`share-exp1` gains the analysts nothing. Its job is a tenth quicker alone, but a task that leaves its home costs nothing on one machine, and we did not try it on slow links. So it is not the default.
`SCHED_IDLE` does gain. But [another program could stop the job](fair-sharing.md#cores), only a privileged worker can undo it, and it makes every remaining inversion far longer.

Then `benchmarks/analysts.py --duration-s 40` ran once each way in that build. Its arrivals follow the CPU that it measures, and so differed.

| | To 0.1 CPU s | To 1 | To 10 | To 100 | The job, over alone |
|---|---|---|---|---|---|
| Before | 4.9 | 10.5 | 4.4 | 3.8 | 1.83 |
| Both fixes | 5.1 | 10.0 | 8.6 | 7.2 | 2.05 |

I/O fell from 24% to 11% of the smallest slow queries' time, but nothing else improved, and the large classes were worse. We do not know why. There are two suspects.
It had three queries of the largest class in 40 s, where the blocks never had two at once. And it reads three system tables after each slow query, which adds load just when the cluster is behind.
The interactive mix was not measured again.

## What is left

These are the mean milliseconds of the slowest 2.5% in the blocks, along their critical paths. A pause is for queries of greater weight.

| Class | Alone | Beside | CPU | Run queue | Pauses | I/O | Locks | Slots | Messages, planning and the rest |
|---|---|---|---|---|---|---|---|---|---|
| To 0.1, before | 29 | 166 | 30 | 14 | 8 | 32 | 26 | under 3 | 56 |
| To 0.1, after | 60 | 198 | 61 | 34 | under 3 | 22 | 6 | under 3 | 75 |
| To 1, before | 23 | 270 | 30 | 38 | 76 | 54 | 19 | 19 | 34 |
| To 1, after | 93 | 412 | 158 | 50 | 108 | 38 | under 6 | under 6 | 58 |
| To 10, after | 278 | 732 | 188 | 48 | 398 | under 11 | under 11 | 87 | 11 |

- **The smallest class's** slowest are now joins of five stages, and each stage pays for messages between threads that wait for a core.
- **The second class** has two causes. A scan of 0.3 CPU s is guessed at 2 s, and so pauses for queries that are larger than itself. And a join of 1 CPU s spills 230 MB, and then uses 3.3 s. We suspect its grant in the reserve.
- **The floor of a query** is the row without a job, since analysts collide and caches are lost. One that needs all cores gets half of what smaller ones leave beside one equal: 2 / 0.75, or 2.7.
- **The floor of the job** is about 1.45 in those blocks. Analysts' attempts used 7.7 of the 32 cores, and the coordinator and store 0.6 more than for the job alone, of the 26.5 that it keeps busy. It took 1.57.
