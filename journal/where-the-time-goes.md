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
