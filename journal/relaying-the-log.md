# Workers relay the log of winners

## The problem

Every reader of a stage needs its whole log, and the coordinator sent it to each worker. In the model of 10 TB on 2,000 workers
(`long_shuffle`) that was 3.9 GB: producers times workers, which nothing central may be.

## The options

| Option | Why not |
|---|---|
| Code the entries by a dictionary | By estimate a quarter of the bytes, and still a product |
| Put the log in the store | The start of every wide stage would wait for a write, and would need the store |
| Send readers only the exceptions | Holdings name winners by position, so a reader needs every position anyway |
| **Workers pass it on** | Chosen |

The coordinator sends the first 16 MB of a stage's log itself, so small queries take no further hop. After that it names a worker that has been told
of the entries, and gives their checksum. Each such worker serves four more, so 2,000 are reached in six hops. Entries never change, and may arrive in any order.
A worker whose relay fails, is late by 2 s or does not match asks the coordinator. Only the attempts and copies that need those entries wait.

## Figures

These come from the model, which shares the coordinator's choice of relayers and does not charge relays to the workers' links. Megabytes sent by the coordinator:

| Run | Logs | Homes | Holdings | Orders |
|---|---|---|---|---|
| No faults | 35 (was 3,900) | 47 | 6 | 0 |
| A crash every 10 s, and a quarter reclaimed | 88 | 92 | 896 | 189 |
| Half crash | 123 | 91 | 2,901 | 312 |

Homes now go as runs of shards that have moved. The first list still has a run for each worker, so it grows as the square of the cluster.

**Holdings after faults are not solved.** A worker's ragged set of winners is now widened to a range, as an object's was, but the total after half crash did not fall.

The scheduler's longest step, 599 ms, started 9,500 attempts, and `perf` showed four fifths of it in the search for a home with room. A step now starts at most 2,048 in a lane.

A log takes about 140 bytes an entry on a worker. That comes out of each reader's grant once it passes 2 MB, and out of the memory for copies at all times.

## Streaming it

The log still travelled at the barrier. On 600 real workers the coordinator sent 37 MB in the join's first second, while the workers waited.

It now goes while its stage runs, by the same tree, to the workers that run the stage's tasks. A worker is sent the next instalment when its heartbeat is answered.
Tasks still name a version, so an entry that is superseded later does no harm.

| Option | Verdict |
|---|---|
| An instalment every 4 KiB | Messages would grow as producers times workers again |
| An instalment whenever a quarter of the remaining tasks have won, and 4 KiB have come | Chosen. Their number grows as the logarithm of the tasks |
| Also for outputs that are not partitioned, or that ride in the log | Not done. Often one task reads those |

In the model of 2,000 workers, tasks wait for 96 MB of logs as they start, where they waited for all 3,900. The coordinator sends 37 MB in all, against 35.
