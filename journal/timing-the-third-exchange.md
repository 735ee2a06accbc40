# Timing the third exchange

a7173281 and b2be16ac took turns on a machine of 32 cores, on data of a new seed. Three rounds were planned, and time ran out in the third, so the new build has two.
The host was noisy: DuckDB took 5.1 to 6.8 s, and the old build waited longer for its CPUs. A job's time is the median of three, but for single runs on 256 MiB.

| | a7173281 | b2be16ac |
|---|---|---|
| No caps: no faults, s | 5.22, 4.12, 4.98 | 3.38, 3.84 |
| … a worker killed | 5.44, 4.49, 5.02 | 3.55, 4.46 |
| … CPU s | 128, 106, 129 | 81, 92 |
| … a worker's peak, MiB of 2,048 | 736, 745, 733 | 1,443, 1,445 |
| Cold S3: no faults, s | 8.85, 8.99, 9.19 | 8.40, 8.42 |
| … a worker killed | 9.76, 9.73, 10.19 | 8.76, 8.91 |
| Short queries beside it: median, ms | 161, 134 | 56, 56 |
| … p99 | 682, 633 | 637, 807 |
| Workers of 256 MiB: no faults, s | 5.91, 7.10 | 4.70, 5.41 |

The CPU fell by about a quarter, where we aimed at a half. The short queries' tail did not improve. Workers use more of their budget, since copies now lie in spare memory.

## After the column cache and the fuller links

a7173281 and bba7b86c took turns for three rounds, each on fresh seeds, on a quiet machine without AVX-512. Every answer was checked. Times are each round's median of three.

| | a7173281 | bba7b86c |
|---|---|---|
| CPU s, all nodes | 120, 122, 111 | 76, 72, 75 |
| No faults, s | 4.71, 4.69, 4.28 | 3.35, 3.21, 3.35 |
| A worker killed, s | 4.68, 4.68, 4.63 | 3.80, 3.50, 3.88 |
| … over no faults | 1.00, 1.00, 1.08 | 1.13, 1.09, 1.16 |
| DuckDB in the same rounds, s | 5.55, 5.72, 5.77 | 5.61, 5.24, 5.19 |
| A worker's peak, MiB of 2,048 | 723, 731, 728 | 1,659, 1,672, 1,704 |
| Short queries beside it on S3: median, ms | 141, 147, 123 | 52, 52, 53 |
| … p99 | 597, 666, 616 | 658, 847, 573 |

A kill now costs 0.3 to 0.5 s, where it hardly showed. The [wider express lane](the-tail-on-s3.md) came after this commit.

## With a cache that stays

a7173281 and 9f779b36 took turns in the same way. The second round of the new build had a noisy host, which slowed DuckDB too.

| | a7173281 | 9f779b36 |
|---|---|---|
| CPU s, all nodes | 124, 113, 109 | 51, 58, 49 |
| No faults, s | 4.74, 4.32, 4.24 | 2.39, 2.78, 2.28 |
| A worker killed, s | 4.81, 4.60, 4.54 | 2.67, 2.62, 2.38 |
| … each run | 4.98, 4.81, 4.40; 4.72, 4.60, 4.55; 4.42, 4.56, 4.53 | 2.33, 2.66, 2.69; 2.47, 2.97, 2.62; 2.15, 2.57, 2.38 |
| … over DuckDB's | 0.90, 0.84, 0.86 | 0.51, 0.42, 0.45 |
| The first run, with empty caches, s | 4.63, 4.56, 4.27 | 3.11, 3.19, 3.11 |
| A worker's peak, MiB of 2,048 | 740, 746, 736 | 1,833, 1,810, 1,823 |
| Short queries beside it on S3: median, ms | 123, 129, 140 | 46, 45, 43 |
| … p99 | 550, 622, 589 | 1,269; 403; 449 |
| The job beside them, over its time alone | 0.95, 1.01, 1.01 | 1.04, 1.05, 0.99 |
| Dashboards' first 10 s: CPU ms a query | 41, 33, 38 | 24, 22, 26 |

Much of the gain is the warm column cache: the first run is 1.5 times as fast, and the later ones 1.8 times. We cannot explain the p99 of 1,269 ms.

From empty caches on S3, 308ba6b3 took 7.67, 7.62 and 7.46 s on 8 workers, and 8.39, 7.97 and 7.96 with a kill. On 96 workers it took 10.38, 10.77 and 16.89 s on a noisy host, and 11.38, 11.56 and 11.28 with a kill.
The suites of other queries ran once, on that commit too. The long jobs under faults ran once each on ce2c6ea5, beside the tests.

## The second exchange, at fb5709f

| | 8 workers, 1.5 Gbit/s each | 96 workers of 1 core, 125 Mbit/s each | 8 workers, our own store, no caps |
|---|---|---|---|
| No faults, s | 9.15, 9.34, 8.76, 8.93, 8.83 | 13.28, 12.71, 13.50, 12.80, 13.20 | 4.39, 4.59, 4.42, 4.69, 4.44 |
| A worker killed, s | 9.69, 8.83, 9.18, 9.50, 9.54 | 13.92, 13.97, 14.15, 13.95, 13.30 | 4.23, 5.30, 4.59, 4.87, 4.79 |
| … over the link's time | 1.72 | 2.52 | |
| … over DuckDB's | 1.64 | 2.37 | 0.82 |
| … the same ratio with [the first exchange](the-exchange.md) | 2.86 over the link's | 14.5 over the link's | 0.72 over DuckDB's |
| GETs from S3 | 1,990 | 2,452 | |
| CPU s, all nodes | 111 | 158 | 116 |

Without caps the job has become slower. Sending [fewer bytes](fewer-bytes.md) costs CPU, and is done whether or not the network needs it.
