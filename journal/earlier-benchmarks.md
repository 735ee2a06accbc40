# Benchmarks of the first two exchanges

These figures stood in [the manual](../docs/benchmarks.md) until the third exchange replaced them. The main job ran on 30 million orders, as 8 workers of 4 cores and 2 GiB on one quiet machine, unless a section says otherwise.

## On one machine

```sh
crossdock generate data --orders 30000000
crossdock bench job --data data --workers 8 --cores 4 --memory 2048MiB
```

Three rounds taken in turn, each on a fresh cluster whose nodes had network namespaces of their own. A kill is of a random worker at a
random moment, and wipes its disk.

| | No faults, s | A worker killed, s | Worst with a kill | CPU s, all nodes |
|---|---|---|---|---|
| **Crossdock** (84558a5) | **3.77, 3.92, 3.81** | **3.78, 4.05, 3.90** | 4.20 | 99, 103, 100 |
| DuckDB 2.0.1, one process | 5.16, 5.57, 5.35 | | | about 160 |
| Our [baseline](baseline.md) (6e78d19) | 24.3, 21.3, 19.9 | 21.6, 21.1, 20.4 | 21.6 | 476, 399, 370 |
| Trino 476, with task retries | 30.4, 29.1, 29.8 | not run | | |

With a worker killed, Crossdock takes 0.73 of DuckDB's time, and 1.00 to 1.03 of its own without. Its cells are medians of five,
three and three runs, and the baseline's are single runs. DuckDB's CPU includes handing the rows to Python. Trino was measured earlier, on a
machine of the same kind, with 8 workers of 4 cores and a heap of 2 GiB, and tuned for this job.

| Changing one thing | Seconds | Against |
|---|---|---|
| The first run on a fresh cluster | 4.31, 4.06, 4.23 | 1.03 to 1.14 times the later ones |
| Twice the rows (`--orders 60000000`) | 8.24 | 2.15 times 3.84 s |
| The store's link capped at 10 Gbit/s | 6.87; 6.82 with a kill | 1.32 times DuckDB, whose files are local |
| 32 workers of 1 core and 1 GiB | 4.30, 3.94 | 4.16, 4.23 s on data made `--without-hot-keys` |
| 64 workers of 1 core and 512 MiB, on the same 32 cores | 4.18; 4.14 with a kill | |
| 200 workers of 1 core and 256 MiB, likewise | 5.38; 5.37 with a kill | |

**Since then** the exchange and the build were [tuned once more](the-exchange.md#a-third-look). Old and new took turns on one machine, three rounds each, on data of a
seed that no tuning had seen (147). Every run is shown, round by round.

| | Before (1fcd4f4) | After (d76aceb) |
|---|---|---|
| A worker killed, s | 3.86, 3.74, 3.81; 3.81, 3.96, 3.75; 3.45, 3.72, 3.76 | 3.47, 3.72, 3.61; 3.58, 3.35, 3.23; 3.40, 3.56, 3.38 |
| … the median of the rounds' medians | 3.81 | **3.40** |
| No faults, s | 4.06, 3.86, 3.69; 3.77, 3.86, 3.82; 3.30, 3.70, 3.65 | 3.41, 3.59, 3.63; 3.35, 3.23, 3.30; 3.42, 3.38, 3.24 |
| The first run, s | 4.36; 3.73; 3.39 | 3.72; 3.71; 3.58 |
| CPU s, all nodes, medians | 99.6; 98.8; 94.9 | 91.2; 83.7; 87.5 |
| DuckDB in the same rounds, s | 5.38, 5.14, 5.08; 5.23, 5.20, 5.45; 4.26, 4.91, 4.70 | 4.77, 4.91, 5.43; 4.67, 4.67, 5.09; 4.89, 4.81, 4.58 |
| With a kill, over DuckDB | 0.74; 0.73; 0.79 | 0.74; 0.72; 0.71 |

That is 11% less time and CPU. But DuckDB, which did not change, was also 6% faster in the new rounds, so only about half of that is sure.
Behind 10 Gbit/s, where the link decides, we saw no gain (7.26 and 6.99 s on another machine), nor with workers of 256 MiB.

[The journal](the-exchange.md#where-the-time-goes) accounts for every CPU second and every idle core.

## On separate machines

**The target: 4 billion events and 600 million orders on 600 workers,** with caches off, and all 21,734,468 rows fetched by one client (db66f58).
The quarter size has 152 workers and 12 stores, and was measured an hour earlier.

| Seconds, each run | Full size | Its stages alone | A quarter |
|---|---|---|---|
| ADBC with zstd on 8 connections, no faults | 21.6 (the cluster's first query), 18.5 | 18.3, 14.8 | 7.4, 8.1 |
| … a machine destroyed | 18.5, 18.9, 18.7 | 15.6, 15.8, 15.6 | 7.0, 7.3, 8.6 |
| PostgreSQL's protocol, no faults | 27.5, as `COPY` | | 11.4, 10.0, 10.1 |
| The same before [outputs stayed on workers](pushing-to-workers.md) | 29.5, 30.6 as `COPY`; else 36.5, 36.7, 44.5 | 14 to 19 | 16 |

- The workers had 2 cores and 7 GiB each, **four to a virtual machine**, so each fault took four of them. At full size only the first
  fault is known to have cost running attempts. At a quarter all three did.
- The quarter size's PostgreSQL runs were checked row by row. The ADBC runs agree with each other by checksum, and have the right number of rows.
  The full size was checked row by row twice on the build before, whose workers all lost their leases in every run.
- There were 50 stores of 4 cores. The scan takes 7.2 s, the join 2 to 3, the final aggregate 4 and the merge 1.5. We aimed for 15 s in all.
- Plain TCP from all the workers' machines to all carried about 230 MB/s into each, or 34 GB/s together. The job scans 93 GB and exchanges 70, which
  at that rate takes 4.8 s. The network is made of tunnels that use the machines' own cores, and the processors differ.

[The journal](pushing-to-workers.md#at-full-size) says where the time goes.

## Short queries

```sh
crossdock bench mix --data data --workers 8 --cores 4 --memory 2048MiB --seconds 15 --rates 32,125,250,500 [--alone]
```

At 32 queries a second with bursts of 300, beside the main job as it loses workers, the median is **23 ms** and the 99th
percentile **149 ms**, and the job takes 1.10 times as long as alone.

That was measured again after the scheduler began to [favour old queries](fair-sharing.md#starvation), in turn with the build
before, for 30 s each. The differences are within the noise, though the p99 at 500 a second may have risen.

| Three runs each | Before (1fcd4f4) | After (dd4c6e0) |
|---|---|---|
| Beside the job: median, ms | 22, 28, 23 | 29, 26, 23 |
| Beside the job: p99, ms | 125, 170, 139 | 181, 145, 134 |
| The job, over its time alone | 1.08, 1.38, 1.12 | 1.12, 1.14, 1.13 |
| Alone at 500 a second: median, ms | 17, 29, 29 | 24, 29, 19 |
| Alone at 500 a second: p99, ms | 173, 244, 241 | 261, 353, 214 |

The curve below is open-loop, with a burst of 300 queries on top of each rate. One run each, in milliseconds. The last three columns come from a busier
machine, where the job alone took 3.2 s, and it lost a worker in every run.

| Queries a second | Alone: median | p99 | Beside the main job: median | p99 | The job, s |
|---|---|---|---|---|---|
| 32 | 15 | 69 | 13 | 143 | 3.1 |
| 125 | 12 | 56 | 13 | 101 | 3.5 |
| 250 | 13 | 57 | 14 | 89 | 4.0 |
| 500 | 18 | 97 | 20 | 132 | 5.2 |
| 750 | 42 | 420 | | | |
| 1,000 | 553 | 1,782 | | | |
| 1,250 | 1,359 | 3,385 | | | |

No result is ever cached. Workers do keep table data on disk ([figures on S3 and capped links](the-table-cache.md#measurements)), and decoded columns, in up to half of their memory.

When short queries ask for more than the whole cluster, the main job slows but goes on. On a busy machine it took 6.5 and 7.0 s
among 300 clients that never paused, and 9.5 and 16.1 s in a storm of 300 queries that were cancelled over and over
([how](fair-sharing.md#starvation)).

On a table of 700,000 files, one day's query plans in 1 ms warm, 32 ms after a restart and 0.9 s the first time ever, and the coordinator
stays under 850 MiB (`benchmarks/many_files.py`).

## Little memory

With 2 cores and 256 MiB for each of the 8 workers, the main job takes 6.7 to 7.0 s, against 5.1 to 5.4 s with 2 GiB: 1.3 times.
Of twenty heavy queries at once there, 16 were exact and the 4 that cannot fit were refused. No worker passed 222 MiB (`benchmarks/memory.py`).

## TPC-H

Scale factor 10, in seconds, the best of three (85b5f0e; `benchmarks/tpc/run.py tpch 10`). **In all, 4.41 s against DuckDB's 4.10 s.**
That is the middle one of three runs; the others were 4.32 against 3.98, and 4.56 against 4.25.
"Shuffled" has each `FROM` list in a random order. These are not audited TPC results.

| Query | Crossdock | Shuffled | DuckDB | Query | Crossdock | Shuffled | DuckDB |
|---|---|---|---|---|---|---|---|
| 1 | 0.21 | 0.20 | 0.14 | 12 | 0.16 | 0.15 | 0.13 |
| 2 | 0.03 | 0.03 | 0.10 | 13 | 0.14 | 0.13 | 0.30 |
| 3 | 0.27 | 0.27 | 0.17 | 14 | 0.11 | 0.11 | 0.13 |
| 4 | 0.18 | 0.18 | 0.14 | 15 | 0.12 | 0.12 | 0.13 |
| 5 | 0.23 | 0.23 | 0.19 | 16 | 0.20 | 0.19 | 0.10 |
| 6 | 0.08 | 0.07 | 0.07 | 17 | 0.14 | 0.13 | 0.17 |
| 7 | 0.31 | 0.31 | 0.20 | 18 | 0.31 | 0.32 | 0.28 |
| 8 | 0.23 | 0.24 | 0.24 | 19 | 0.13 | 0.13 | 0.15 |
| 9 | 0.40 | 0.39 | 0.35 | 20 | 0.11 | 0.11 | 0.17 |
| 10 | 0.34 | 0.32 | 0.24 | 21 | 0.59 | 0.59 | 0.56 |
| 11 | 0.04 | 0.04 | 0.05 | 22 | 0.10 | 0.10 | 0.11 |

[clients.md](../docs/clients.md) has the rows a second that each kind of client reaches.
