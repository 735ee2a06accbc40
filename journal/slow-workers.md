# Slow workers

**Decision.** The scheduler compares each worker with the median one, by four symptoms. An outlier is treated like a worker that is leaving,
its attempts get duplicates, and it returns after three probes. The last twentieth of a stage gets duplicates sooner.

## The problem

Every producer pushes to every home. So with one slow home, all tasks are late alike, and none is a straggler. A push was given up only after 5 s and its size at 64 kB/s.
One link at a twentieth of its speed made the main job take up to ten times as long as that worker's death did.

## What to measure

A measure must not rise with a hot key, with a machine that is 2.5 times slower, or with load on all.

| Option | Verdict |
|---|---|
| A task's time against its stage's | Not built. A slow home makes all late, and a hot key makes one late on a sound worker |
| A push's time against the same worker's other pushes | Not enough. The whole queue stands at the bottleneck, so a link that is 2.5 times slower can show ten times the delay |
| Bytes over the time that a worker spends receiving | Not built. One slow sender keeps every receiver waiting, and they all show its rate |
| A short canary on every worker, all the time | Not built. The kernel runs a thread that has just woken at once, however busy its neighbours are |
| **Calls to it are late, while its machine moves under a fifth of what the median machine has shown it can** | Chosen: `transfers`. A hot home's link is full. Lost packets and a slow disk show too |
| **Its heartbeats' timer fires late, three times in five** | Chosen: `pauses`. It needs no work, so it is found in 0.6 s, between short queries too |
| **Its attempts wait in the kernel's run queue** | Chosen: `processor`. An attempt that gives way to another query is not in that queue |
| **A duplicate that began much later wins** | Chosen: `tasks`. It is the same work on two workers. It is the slowest sign, and the only one of a throttled processor |

A worker reports a few numbers and at most eight names with each heartbeat, so nothing grows with the square of the cluster.

## Figures

`grey_worker.py --runs 5`: eight workers with links of 0.2 Gbit/s, on five cores of a busy machine, in the dev build. Each cell has the median and the worst run, in seconds, for each of two passes.

| One worker | Before | After |
|---|---|---|
| Well | 4.0, 4.7; 3.6, 3.8 | 3.5, 3.6; 4.0, 4.4 |
| Dead | 3.9, 5.5 | 4.2, 5.2; 4.6, 5.6 |
| Link at a twentieth | 6.0, 9.9; 30.3, 40.6 | 3.7, 5.6; 4.1, 5.5 |
| Runs a twentieth of the time | 5.2, 6.5; 5.7, 6.6 | 4.2, 5.8; 4.1, 4.7 |
| Loses a tenth of its packets | 4.6, 5.3 | 4.0, 4.3; 4.1, 7.6 |

The worst run is the first, in which the worker is found. With three jobs at once, a slow link took 10.1 s and a dead worker 10.5. A link that was 2.5 times slower was never suspected.
`short_queries.py --faults slow-worker` had a p99 of 0.102 and 0.054 s, against 0.050 and 0.056 s without a fault.
All these figures are from before the rule on congestion, below. With that rule, a replay of one run's heartbeats found the slow link in 1.4 s, and the lossy one only in the second job.

With that rule, in a release build, on four cores of a machine whose load rose from 37 to 86, one pass of five runs gave these. Every answer was exact.

| One worker | Median, s | Worst, s | Median over the dead one's | … over the well one's |
|---|--:|--:|--:|--:|
| Well | 2.45 | 2.74 | | |
| Dead | 3.14 | 4.36 | | 1.28 |
| Link at a twentieth | 2.74 | 4.15 | 0.87 | 1.12 |
| Runs a twentieth of the time | 2.73 | 3.72 | 0.87 | 1.11 |
| Loses a tenth of its packets | 3.29 | 4.26 | 1.05 | 1.34 |

The goals were 1.2 times the dead one's median, and 2.5 at worst, where these have 1.4. The dead one ran last, under the most load, which flatters the others. Seven workers of eight should take 1.14 times the well one's.
The lossy worker was slow to be found: it still received 37% of its share of the bytes, and the other two 10 and 15%.

## What was wrong at first

- **A wrong suspicion could hang a query or fail it.** The simulation left a sound worker out while the other half had hung or broken disks, which no state shows.
  So a slow worker is taken back for a task that has had more trouble on every active worker, or has outgrown them.
- **One probe for comparison is too few.** It may run on a worker that is slow and not yet found. A probe must keep up with two of three.
- **A worker stayed out for nine minutes** after a stall of the whole machine. By reading: heartbeats that came together were judged against a norm that had not seen them, even on a cluster of two.
  There the other worker has nobody to exchange a probe with, so its time cannot be matched. The norm is now taken afresh before a verdict, and of two workers neither is left out.
- **A worker that was well again could stay out for good,** in two ways, each confirmed by a test of the monitor. The verdict compared its pauses with the median's, but its return asked for none at all in five heartbeats,
  which nobody meets on an overloaded cluster. That fits two workers that stayed out for 75 s under a load of 150. And once every well worker had left, no probe was ever asked for.
  A worker that relapses seven times within minutes still stays out for over 2 minutes, by design.
- **Complaints were dropped if the caller's own link was busy.** That found a slow link 1.5 s after the first complaint, since callers are busy until they are all stuck.
  Replaying the same heartbeats without that rule took 0.9 s. Four bad heartbeats in place of six would have saved 0.2 s, and left a sound worker out.
- **Links were judged for each worker.** Four workers that share a link a third as fast each move a twelfth. They are now summed by machine.
- **An overloaded cluster did look like a fault.** 100 workers on five cores gave 202 verdicts in two runs. A caller that waited for many named nobody, and most workers
  of a narrow exchange are never called, so the median worker looked flawless. Now the measure is the share of a worker's calls that are late, only workers that are called are compared,
  and no link is judged while an eighth of the machines wait for many others, or are waited for. A home that is really slow soon holds up all producers, which ends that.
  On 64 workers with five cores, the first rule gave 278 verdicts in six minutes. We tuned by replaying the heartbeats of a lighter overload of 44 s. The samples that are taken during congestion
  must be dropped: keeping them gave five verdicts as it ended, and dropping them none. Taking a caller that waits for four of its seven peers as a sign of congestion delayed a true verdict by 12 s.

## The tail of a stage

In four runs on 600 workers, no attempt of the join got a duplicate, although its last ran 5 s after nine in ten had ended. They took just under three times the mean.
We replayed those runs' records, taking a duplicate to be as quick as the stage's quickest quarter. This is calculated, not measured.

| Duplicates begin | Duplicates of 2,478 tasks | Seconds saved in each run |
|---|---|---|
| At 1.5 times the mean, once 90% have won | 86 to 195 | 2.3, 0, 2.5, 3.0 |
| **The same, once 95% have** | 86 to 109 | 2.3, 0, 2.5, 2.5 |
| At the mean, once 98% have | 41 to 47 | 1.9, 0, 1.9, 1.2 |

## What is left

- Of two workers neither can be an outlier, and nor can half of a cluster.
- A worker that is two to four times slower keeps its full share of shards. Dealing by measured speed was not tried.
- The probe moves 3 MB, so it cannot tell a link of 1 Gbit/s from one of 25. Such a worker returns, relapses, and stays out for up to 5 minutes at a time.
- A slow way to the stores alone shows only as `tasks`.
