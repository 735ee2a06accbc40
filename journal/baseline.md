# The baseline

Commit **6e78d19** is the first whole version: every part of the design in its plainest form, with Arrow IPC and LZ4
as the block format. Every later version is measured against it. [The earlier benchmarks page](earlier-benchmarks.md) has
today's figures.

## Figures

The reconciliation at 30 million orders and 200 million events, on one quiet machine of 32 cores (AMD EPYC). Crossdock
ran as 8 workers of 4 cores and 2 GiB, one store and a coordinator, each in a network namespace of its own. Times are
from submission to the end-of-result record, and every answer was compared with DuckDB's. Each cell is one fresh cluster,
and the median of its three runs.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Baseline, no faults | 20.47 s | 20.36 s | 18.97 s |
| Baseline, a worker killed and its disk wiped | 20.98 s | 20.51 s | 20.07 s |
| Baseline, CPU of all nodes | 374 s | 366 s | 349 s |
| DuckDB 2.0.1, one process | 5.61 s | 5.54 s | 4.76 s |
| Killed over DuckDB | 3.74 | 3.70 | 4.22 |

The worst run with a kill took 21.67 s. No worker passed 906 MiB.

Trino 476 on the same machine and files, with no kill, took 38.24 s the first time, then 30.40, 29.13 and 29.84 s.

## What it told us

- A kill already cost only 1 to 6%. Fault tolerance was never going to be the expensive part; moving bytes was.
- It used 366 CPU s where DuckDB uses about 145, and left nearly half of the cores idle.

Measured in the same run, commit 343259c took 4.61, 4.65 and 4.59 s, or 4.70, 4.83 and 4.55 s with a kill, on 122 CPU s.
Between the two came light encodings, reads of many ranges at once, and faster joins, aggregation and Parquet decoding.
Each has its own entry here.
