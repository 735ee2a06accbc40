# The table cache, and affinity

**Decision.** Each worker keeps stored bytes of tables on its disk, ranked by how often they were read lately. The scheduler remembers
who has read what, and a short query's task waits for such a worker when that is quicker than the store. Workers never read each other's caches.

## The problem

On 152 workers the interactive p99 was 7.2 s, and 13.5 s beside the main job. The slow queries used about a CPU second each, but read
100 to 900 MB from the stores every time, though the cluster had forty times more memory than data.

## The disk tier

An entry is a file, named by a SHA-256 of the table file's identity and the range, and ending in a checksum. There is no index on disk and
nothing is synced: the listing is the index, and a torn entry is a miss. The kernel's page cache is the large memory tier, since it is free
to take and is given back without our help. One thread writes, from a bounded queue that drops what it cannot take.

That thread also keeps a tenth of the disk free. Asking spill files and the exchange to call the cache would have coupled three crates, and
would not have helped against other programs. The `foyer` crate was not tried, because it is built around a device of fixed size.

### What to keep

| Policy | Verdict |
|---|---|
| LRU | Built for comparison (commit "Let the disk cache use plain LRU, for comparison"). One large scan flushes it, and it writes all that it reads |
| S3-FIFO or 2Q | Not built. Every byte of a scan is still written once, and a job that is run twice is promoted |
| Never cache heavy queries | Not built. An analyst's month-wide join is heavy too |
| Scores that halve every 30 minutes, and admission only past those evicted | Chosen. It is one rule, and it refuses before it writes |

A short query's read counts 4, a filtered scan's 2, and a full scan's 1, which is too little to be admitted. So a cold run of the main job
writes nothing, and cannot be slowed by the cache.

Side by side, with disks that together hold a tenth of the data: the heavier mix beside the main job, at 2 million orders on two workers of 256 MiB,
in two periods of 25 s. The machine was overloaded, so the times mean something only against each other. Hits are by bytes, and include those in memory.

| | Hit rate | p50, s | p99, s |
|---|---|---|---|
| Plain LRU | 42%, 42% | 20.6, 15.1 | 66.8, 54.4 |
| Ours | 64%, 68% | 10.7, 5.6 | 21.1, 18.7 |

At 30 million orders, on eight workers of 512 MiB and a quiet machine, ours hit only 33% and 30%, with a p99 of 69 and 45 s. That mix reads far more than a tenth of
the data, and the store's link could not keep up. The time that we had for that experiment ran out during the run with LRU.

## Affinity

The ring alone sent a task to any free worker once its homes had no idle core, which is just what a burst causes. Now the scheduler keeps the
workers that have read each row group, and measures what a miss costs: the time off a core of cold attempts, less that of warm ones. A task waits for a warm
worker if the line there should take less than that, and never waits longer. Otherwise the next worker on the ring becomes warm too.
A heavy stage is dealt out in advance, with bounded loads, and waits for its homes only if they are warm.

Reading from a busy worker's cache was not built. Where a miss costs most, the limit is the reader's own link, which a peer would not widen.
It would help where the store is the limit and the workers' links are free.

## Reading less

- Our own files get Bloom filters on up to three columns that look like ids, at 8 bits a row. They already had page indexes.
- For other files, the first lookup that decodes a column leaves a Bloom filter of it in the cache. It is dropped unless it saw every row.
- A lookup is planned at 3 bytes of work a row, so that it runs among the short queries. The limit of "short" now grows with the cluster.
- A scout finds the range of a filtered dimension's keys, if the fact table is clustered by that key, and tasks are cut from what is left.

## Admission

Files are counted before they are listed, and a query over more than 10,000 takes its turn first. Before, 300 full scans of 700,000 files
took the coordinator to 3.6 GB, stalled another query for 4 s, and had 237 refused. Now 300 scans of 400,000 files all queue, its peak goes from 802 to 877 MiB,
and a day's query plans in 14 ms at worst meanwhile (`benchmarks/many_files.py`).

Within one user's short queries, one that is four times cheaper may take every other turn. That goes by the planner's estimate, so it does
not help against a backlog whose cost was badly underestimated.

## Measurements

30 million orders in SeaweedFS behind S3's latency, on a quiet machine of 32 cores. 32 queries a second with bursts of 300, beside the main job
as it loses a worker in each run. Every answer was DuckDB's. One run each, of 60 s on 8 workers and 40 s on 96.

| | Before, p50 and p99 | The cache alone | With affinity | The goal |
|---|---|---|---|---|
| 8 workers at 1.5 Gbit/s, from empty caches | 0.19, 2.2 s | | 0.033, 0.67 s | 0.05, 1.2 s |
| The same, after two runs of the job | about the same | | 0.034, 0.47 s | p99 0.5 s |
| 96 workers at 0.125 Gbit/s, from empty caches | p99 21 s | 2.14, 7.8 s | 0.087, **6.1 s** | p99 2.5 s |

On 96 workers the goal is missed. The slowest query of each ten seconds took 9.3, 3.4, 2.1 and 0.9 s, so it is the first reads that are slow.
They share their worker's link with the job's scans and with exchange data that other workers push, and the store client's priorities cannot hold
those pushes back. That is our reading, and not a measurement.

Beside the mix on 8 workers the job took 0.96 times as long as alone. In the run from empty caches it took the same 9 s, but 1.62 times as long
as alone, because earlier scans had put its tables in the caches when it was timed alone. On 96 workers, timed likewise, that was 1.65, and 1.44 without affinity.

The heavier mix, from 450 users on the 8 workers, had a p50 of 0.12 s and a p99 of 3.8 s in its first 25 s. In the next 25 s they were 0.047 and 2.0 s,
and 98% of its bytes came from caches. The slowest kind was a lookup of an order's events with `ORDER BY ... LIMIT`, at a median of 1.06 s. We had forgotten
that such a query sends scouts, which were planned as full scans. They are now left out for lookups by a unique id. That has not been timed again.

Not measured since these changes: the highest rate on loopback with a p99 under 0.5 s, which was about 700 queries a second.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

**The table cache.** Each worker keeps table data that queries come back to under `cache/` in `--dir`, and finds it there
after a restart. `--cache-limit` bounds it: by default to half of the free disk, and `0` turns it off. It also shrinks by itself to
keep a tenth of the disk free (8 GiB at most), so spill files never lack room because of it. A damaged entry is read from the store
instead, and the folder may be deleted at any time. It holds the bytes of table files as they are, those of dropped tables too until
they are evicted, so protect a worker's disk as you do the store. `system.queries` has each query's `cached_bytes`,
`fetched_bytes` and `network_wait_seconds`, which is summed over its attempts. The console and `/metrics` show them too.

**The column cache.** A column that is read a second time also stays in the worker's memory, decoded and bit-packed, so later scans
decode no Parquet. That takes only the memory that tasks and exchange data leave, and a heavy query fills only what they have left for the last few minutes.
So a busy worker's resident memory is normally near its `--memory`. With `--cache-limit 0`, only short queries use it.
