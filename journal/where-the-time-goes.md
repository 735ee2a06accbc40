# Where the time goes

## The question

On 600 workers the job took 21 s, of which the hardware needs about 9.5. That run kept only each stage's start and end, and links have been encrypted since.
One machine cannot say what 150 wait for at a barrier, since its 600 processes share 32 cores. So: for each stage, when have half, nine tenths and all of the machines finished,
what do they do until then, and why are the last ones last? The smallest cluster that answers is the full size, for a few minutes.

## The method

[`benchmarks/time_table`](../benchmarks/time_table) has the three scripts. One samples each machine's counters, one runs the job and keeps every attempt, and one prints the table.
There were 600 million orders (seed 52117), 150 machines with four workers of 2 cores and 7 GiB each, 50 stores of 3 cores, and a coordinator and an ADBC client of 8 cores. Caches were off.
Every answer that reached the client had the SHA-256 of the one worked out without the engine. These are single runs.
The network is made of tunnels that use the machines' own cores, with a round trip of 2 ms, and the machines are shared with others.

## The limit

Plain TCP, from all stores to all workers' machines at once, carried 25.1 GB/s. **Single stores gave from 94 to 843 MB/s,** and the slow ones were out of CPU in their tunnels.

| Part | How it is counted | Seconds |
|---|---|--:|
| The scans | 92.2 GB. All stores together need 3.7 s. But a file is only on two neighbours, and the slowest run of neighbours needs this | 5.1 |
| The join | 700 CPU s on 1,200 cores | 0.6 |
| The final aggregate and the sort | 4.4 GB over the same links, and three barriers | 0.3 |
| The client | It spends 20 CPU s on 22 million rows, and has 8 cores | 2.5 |
| **In all** | | **8.5** |

## Before any change: 39.4 s, or 4.6 times the limit

Build 5ccb913b. Times are seconds since the query was sent. A machine has finished a stage when its last winner has.
The shares of the workers' cores, and their links, are measured up to the 90%. No worker's disk was busy for even 1% of any stage.

| Stage | Tasks | Start | Half | 90% | Last | Computing | Tunnels | Idle | MB/s in, out | Attempts wait for input | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Scan orders | 1,200 | 0.1 | 8.6 | 13.4 | 19.9 | 11% | 28% | 61% | 74, 33 | 97% | Their files' homes were the three slowest stores |
| Scan events | 3,600 | 0.1 | 10.8 | 17.8 | 20.8 | 8% | 23% | 69% | 56, 25 | 95% | The same. Duplicates asked the same store again |
| Join | 2,477 | 20.8 | 26.5 | 27.9 | 28.7 | 14% | 27% | 59% | 15, 15 | 85% | They waited 5 to 6.5 s for other workers, on machines that were 1.4 to 3.3 times slower |
| Final aggregate | 1,200 | 28.7 | 31.7 | 32.1 | 34.0 | 6% | 26% | 68% | 9, 9 | 94% | They waited 3.6 to 4.8 s for other workers, to compute for 0.1 s |
| Partition by ranges | 445 | 34.0 | 34.3 | 34.4 | 34.4 | 4% | 11% | 85% | 13, 13 | 58% | |
| Sort | 445 | 34.4 | 34.8 | 35.4 | 36.1 | 3% | 10% | 87% | 2, 6 | 83% | They start as the client takes rows |
| The client | | 34.8 | | | 39.4 | | | | | | 105 MB/s, with 4.6 of its cores busy and 2.9 of the coordinator's |

| Other runs | In all | The scans end | The join: 90%, last | The final aggregate ends |
|---|--:|--:|--:|--:|
| The cluster's first query | 45.5 | 20.3 | 29.0, 34.1 | 39.2 |
| A machine destroyed 10 s into the scans | 45.3 | 19.6 | 30.8, 35.5 | 40.1 |
| Written to a table, whose rows were not read back in time | 41.3 | 19.6 | 28.6, 33.8 | 38.6 |
| Only reading the job's columns | 19.9 | 19.9 | | |

**The machines mostly waited, so it is the coordination that must change.**

1. **The scans take as long as the slowest store needs for its fiftieth:** 1.84 GB at 94 MB/s is 19.7 s. After 5 s, 85% of the bytes had arrived, and most stores stood idle, each beside a copy of what was still wanted.
   The earlier run's 8 s came from luckier machines. See [reading the quicker copy](the-quicker-copy.md).
2. **The join and the final aggregate take 13 s for about 1 s of work.** Links carry a tenth of what they can, while the tunnels are as busy as in the scans. So the cost is in the number of requests, and not in their bytes.
3. **The join has a tail of 5 s in three runs of four,** and none of its attempts got a duplicate.

**A wrong guess:** that the scans' tail came from our receive windows, which had clamped slow workers before. The late attempts were spread over 100 machines, and the late bytes came from three stores.

## The second question

[Reading the quicker copy](the-quicker-copy.md), [narrow shuffles](narrow-shuffles.md) and [leaving out slow workers](slow-workers.md) were built for those three causes. Most of their gain at this width is only calculated,
and uneven machines may draw false verdicts. What do they gain at full size, beside the earlier build on the same machines, and where does the time go then?

## After those changes: 22.4 s, or 3.0 times the limit

Build 4a8d160a, on new machines of the same shapes, with seed 80231. These stores gave 187 to 887 MB/s, so the scans' limit is 4.0 s and **the job's is 7.4 s.**
Even the slowest store alone would need only 9.9 s for its share, so these machines flatter the earlier build. It ran first. Every answer was exact, that in the table too.

| Seconds | In all | The scans | The join | The final aggregate | The sort and the client |
|---|--:|--:|--:|--:|--:|
| 5ccb913b, the cluster's first query | 43.0 | 16.7 | 15.1 | 5.5 | 5.7 |
| 5ccb913b, calm | 32.9 | 14.7 | 9.0 | 4.4 | 4.8 |
| 4a8d160a, the first query | 26.9 | 13.2 | 7.3 | 1.1 | 5.3 |
| **4a8d160a, calm** | **22.4** | 11.5 | 4.8 | 1.9 | 4.2 |
| … a machine destroyed in the scans, with 13 attempts | 29.7 | 14.3 | 6.6 | 1.1 | 7.7 |
| … written to a table | 19.0 | 11.9 | 4.6 | 1.0 | 1.5 |
| … only reading the job's columns | 6.8 | 6.7 | | | |

Each change has a stage of its own: the quicker copy has the scans, and narrow shuffles the join and the final aggregate. The calm run, stage by stage:

| Stage | Tasks | Start | Half | 90% | Last | Computing | Tunnels | Idle | MB/s in, out | Attempts wait for input | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Scan orders | 473 | 0.0 | 7.5 | 10.1 | 10.7 | 14% | 30% | 56% | 109, 44 | 93% | Duplicates that began only at 9.5 s, and then took 1 s |
| Scan events | 2,400 | 0.0 | 9.3 | 10.6 | 11.5 | 13% | 29% | 58% | 105, 43 | 94% | They waited 7 s for input, while the stores stood idle |
| Join | 2,051 | 11.5 | 12.7 | 14.2 | 16.3 | 21% | 14% | 65% | 20, 20 | 42% | They waited 2 to 4 s for other workers, and so did their duplicates |
| Final aggregate | 352 | 16.3 | 17.0 | 17.1 | 18.2 | 6% | 20% | 74% | 29, 28 | 84% | Two duplicates, which began 0.7 s after the 90% |
| Partition by ranges | 352 | 18.2 | 18.3 | 18.4 | 18.5 | 3% | 13% | 84% | 9, 9 | 65% | |
| Sort | 156 | 18.5 | 18.7 | 19.5 | 19.7 | 2% | 4% | 94% | 2, 5 | 74% | They start as the client takes rows |
| The client | | 18.7 | | | 22.4 | | | | | | 137 MB/s, with 5.3 of its cores busy and 3.4 of the coordinator's |

Three workers were left out as slow in these five runs, each for under 5 s.

## What stands in the way

The bulk of each stage is now near its limit, and **the tails are about 9 of the 15 s that are lost.** Their causes are not yet known.

| Loss | The measurement | What to try |
|---|---|---|
| 4.5 s at the end of the scans | The stores had sent nearly everything after 7 s, and then under 70 MB/s each. Workers logged about 700 times in five runs that a store was silent, though none was away, and 24 tasks were run again for that | Probes may wait behind a saturated store's downloads, or new connections may be lost in the tunnels. A read whose rest is small never moves, and none moves to a store that counts as lost. Duplicates could begin sooner |
| 3.6 s after half of the join's machines have finished, and up to 6 | The cluster is idle, and duplicates wait as long as the first attempts | They probably ask the same slow home. Move a read between workers as between stores |
| 3 s in the bulk of the scans | A plain scan ends after 6.7 s, of which 4.0 are the limit | Tunnels and tasks together take over 60% of the workers' cores, and more on slow machines |
| 1.2 s in the client | It uses 5.3 of 8 cores | Fetching from the workers can gain little more than this |

## The third question

The record of that run showed that both tails came from three to six slow machines among the workers', and not from the stores. Lagging homes are now passed over, a busy link no longer makes a store look silent,
and duplicates begin sooner and read from the producers. One machine can stage each of those, but not 150 uneven ones. What is left of the tails at full size, and what does [a result from the workers](large-results.md#from-the-workers) gain there?

## After passing over slow homes: 14.0 s, or 2.0 times the limit

Build b6822ac9, on new machines of the same shapes, with seed 44171. One worker on each machine had a result port. Plain TCP was not timed again: the stores together sent at most 25.7 GB/s during these runs,
which gives the scans 3.6 s and **the job 7.0 s.** The earlier build did not run here. Its plain scan took 6.8 s on its machines and this one's took 9.0, so these are not the luckier ones. The runs are single, in this order, and every answer was exact.

| Seconds | In all | The scans | The join | The final aggregate | The sort and the client |
|---|--:|--:|--:|--:|--:|
| The cluster's first query | 23.9 | 12.2 | 3.9 | 1.3 | 6.5 |
| Calm, through the coordinator | 16.8 | 8.0 | 2.6 | 1.3 | 4.9 |
| Written to a table | 13.4 | 8.3 | 2.4 | 0.8 | 1.9 |
| **Calm, from 16 workers** | **14.0** | 8.0 | 1.9 | 0.6 | 3.5 |
| **… a machine destroyed in the scans, with 18 attempts** | **15.6** | 8.5 | 2.4 | 0.9 | 3.8 |

The result from the workers gains 1.4 s by itself, and the rest of that row's 2.8 s is between two runs. That run, stage by stage:

| Stage | Tasks | Start | Half | 90% | Last | Computing | Tunnels, and stolen | Idle | MB/s in, out | Attempts wait for the network | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Scan orders | 473 | 0.1 | 5.8 | 7.1 | 7.3 | 20% | 30% | 50% | 160, 63 | 89% | A machine of which the host took two fifths, and duplicates that began at 6.3 s |
| Scan events | 2,400 | 0.1 | 6.8 | 7.2 | 8.0 | 20% | 29% | 51% | 158, 63 | 90% | Duplicates that began at 7.4 s |
| Join | 2,019 | 8.0 | 8.9 | 9.1 | 9.9 | 49% | 11% | 40% | 40, 40 | 24% | Twice the rows, on machines that were half as fast |
| Final aggregate | 355 | 9.9 | 10.3 | 10.4 | 10.5 | 9% | 16% | 75% | 48, 47 | 77% | Slower machines |
| Partition by ranges | 355 | 10.5 | 10.6 | 10.6 | 10.7 | 4% | 6% | 90% | 12, 13 | 56% | |
| Sort | 156 | 10.7 | 10.8 | 11.7 | 12.0 | 2% | 4% | 94% | 2, 5 | 71% | They start as the client takes rows |
| The client | | 10.8 | | | 14.0 | | | | | | 141 MB/s, with 5.3 of its 8 cores busy. The coordinator uses 0.8, where it used 3.0 |

No store was found silent. These stand between the 15.6 s and the goal of 12:

| Loss | The measurement |
|---|---|
| 4.4 s in the scans | In their first seconds the stores send 25, 23, 19, 15, 9 and 4 GB, and then 8 more for duplicates. So the first two run at the limit, and 90 GB have arrived after five. The rest is waiting for the slowest machines, whose tasks are run again late |
| 1.3 s in the join, and 0.5 s after it | Each stage ends with a machine that its host starves |
| 0.8 s in the client | ADBC uses 5.3 of 8 cores, however the rows come |
| 1.6 s for the destroyed machine | A little in each stage |
| 7 s more for a cluster's first query | Each machine opens 2,650 connections in the scans, where later runs open 160 |

## The fourth question

[The rules for a stage's end](slow-machines.md) take 1.2 to 1.6 s off the scans and the join in a model of the last run. Do they on machines that really differ, and do later jobs gain most? One machine has no such differences.

## With rules for a stage's end: 12.3 s, or 1.8 times the limit

The code of 4c8c95b7, on new machines of the same shapes, with seed 66391. Every result came from 16 workers, and was exact. The runs are single, in this order. The earlier build did not run here, so the gain includes whatever these machines differ by.

| Seconds | In all | The scans | The join | The final aggregate | The sort and the client | Before |
|---|--:|--:|--:|--:|--:|--:|
| The cluster's first query | 17.0 | 9.1 | 3.2 | 0.7 | 4.0 | 23.9, through the coordinator |
| Calm | 13.9 | 7.9 | 1.9 | 0.8 | 3.3 | 14.0, as the fourth run |
| Calm again | 12.3 | 6.9 | 1.9 | 0.9 | 2.6 | |
| **A machine destroyed after 5.5 s** | **13.2** | 6.8 | 2.0 | 0.6 | 3.8 | 15.6 |

The scans gained 1.1 s once the cluster had run two jobs, as the model said. The destroyed machine had finished 18 tasks and was running 3, so this fault came later in the scans than the last one, which stopped 18. It cost the stages nothing.
**The goal of 12 s is missed by 1.2.** The scans still take 3.2 s more than the stores' links need, and the join 1.3 s more than its CPU. The client varies between 2.6 and 3.8 s. No analysts ran beside these jobs.

## Twenty billion events

The question for separate machines: with real disks that the shuffle nearly fills, does the join still wait for the stores, what does a run cost that loses machines and its coordinator, and how do analysts fare beside both?
One machine has neither the disks nor the links. The cluster is that of [the earlier run](the-third-exchange-on-real-machines.md#five-times-the-full-size), so that the figures compare.

Build ea862aef, seed 55281, caches off, `CREATE TABLE AS`, one run of each. All three tables, of 106,762,295 rows, equalled `crossdock bench answer` in every row.

| Seconds | In all | The scans | The join | The rest | Before | Goal |
|---|--:|--:|--:|--:|--:|--:|
| Calm | 212 | 143 | 60 | 9 | 252, or 223 without its client | 185 |
| With faults | 269 | | | | 284 | 1.2 times the calm run, which is 254 |
| Beside analysts | 362 | 264 | 81 | 16 | | |

The earlier runs had short queries beside them and returned their rows, so the gain of the stages, from 223 to 212 s, is within what two clusters differ by.

- **The join no longer waits for the stores.** It read about 7 GB back, of 317. It now takes 60 s for 26 s of its tasks' CPU on each core. The machines were busy on 2.7 of 4 cores, and their hosts took 0.3 more.
  We do not know why the last core was idle. The disks were busy a fifth of the time.
- **The scans are the links.** Each worker took in 178 MB/s and sent 118. Of 2.8 busy cores, 1.4 were the tunnels'. The stores took in about 170 GB of copies meanwhile, since the shuffle would not fit twice.
- That makes 1,360 core-seconds for each billion events, of which the tasks use 340. The goal is 1,200.
- **The faults** were a machine destroyed at 44, 104, 164 and 224 s, eight workers given SIGTERM at 69 s and back on empty disks at about 150 s, and the coordinator killed at 194 s. The client sent the statement again, and the standby adopted both scans.
  The machines that were missing account for 37 s of the 57, and the failover for 6.

The analysts were ten users with 19 texts, arriving at random, on about 18 cores. With caches off they read 4 GB/s from the stores, which is more than the job does, and that is why the job slowed.
No answer differed from the same text's alone. Each figure is a query's time, less 50 ms, over its better time of two alone:

| CPU seconds | To 0.1 | To 1 | To 10 | To 100 |
|---|--:|--:|--:|--:|
| Queries | 1,089 | 1,103 | 462 | 97 |
| Median | under 0 | 0.7 | 2.6 | 3.7 |
| 99th percentile (the goal is 3) | 4.3 | 3.3 | 8.2 | 11.4 |
| The slowest, in seconds | 0.3 | 0.6 | 13 | 20 |

The large ones use every link when they are alone, so two at once take twice as long with no job at all. No analysts ran beside the faults.

**The first load failed.** 72 loads at once kept the stores' disks so busy that several were left out for a while, and after three minutes the standby took over from a healthy coordinator.
We infer that the lease could not be renewed on the first store. Every load under way failed with an error and left no rows, and the second try had no standby.
