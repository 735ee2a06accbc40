# Fast on data that we did not choose

**Decision.** The engine was tuned on one job, whose keys are integers. Suites that it had never seen were profiled, and each cause was
mended where it would help any data. [Large partitions](large-partitions.md) and [the estimator](one-cardinality-estimator.md) have entries of their own.

Unless it says otherwise, a figure is CPU seconds on two workers of four cores, the better of two runs, on a machine with a load of 20 to 80 on 32 cores. Between such
runs DuckDB's own figures moved by up to a quarter, so small differences mean nothing. "Visits" is a table of web visits of our own making, with 8 million rows and 54 columns.
Every answer was compared with DuckDB's.

## Text

Valid text was validated again when a group's key was emitted, and whenever a page held a string of 128 bytes. And each long key cost two cache misses, one
after the other. Keys are now trusted, a page is checked in one pass after its lengths are wiped, and strings are looked up 128 at a time with prefetching.

| Visits | Before | After | DuckDB |
|---|--:|--:|--:|
| Grouped by address | 8.0 | 3.8 | 2.9 |
| Distinct visitors by a Cyrillic phrase | 2.3 | 1.1 | 0.8 |

**No dictionary type.** Carrying Arrow's dictionary arrays through plans would double the cases in every operator. But strings that come from a Parquet dictionary already have
identical views, so repeats can be found without reading them. Grouping does that, and so do functions, casts and `LIKE`, which run once for each distinct
value of a batch if at most a quarter are distinct. Fields of the calendar are computed once for each day: 4.1 became 2.1.

## Regular expressions

PostgreSQL wants the longest match, and the library finds the groups of that only with its slowest engine. But the first match is nearly always the longest.
So it is found by the fast engines, and a DFA checks that none is longer. A closing `.*$` is not walked at all. Extracting the host from an address took 33, and now takes 3.9, where DuckDB takes 10.

## Sums

An ungrouped sum of integers is vectorised. With at most 64 groups, rows are dealt to four copies of a small table, so that additions do not wait for each other: TPC-H 1 went from 1.9 to 1.2.
Doubles are summed exactly in bulk by splitting them at a fixed power of two: four statistics of one table went from 1.29 to 0.36, where DuckDB's inexact ones take 0.54.

`stddev` of five million tiny groups is still over twice DuckDB's time. Finishing without big integers took it from 6.1 to 4.0, but the exact states are
large, and are encoded for the exchange. We did not rewrite `sum(x + 1)` as `sum(x) + count(x)`: it would lose overflow errors, to gain on a query that nobody writes.

## Joins

**A broadcast hash table is built once for each worker.** The tasks find each other by a digest of exactly what the build side reads, so the planner need
not mark anything, and a recomputed input can never meet a stale table. Each task still reserves the whole table, and it is dropped with the last of them. Charging it to the worker
instead would allow larger broadcasts, but needs an owner for memory that outlives an attempt. The others waited while one built, so the first wave was no faster. They now [help](encoded-joins-and-aggregates.md#building-a-shared-table-together).

**A Bloom filter crosses stages as a table** with a row for each word: an aggregation builds it and a semi join tests it. One blob would be half the size and could be tested inside the scan,
but every producer would send a whole copy of it. It is used only where the exact keys are too large to broadcast. That range is narrow: 100 million keys make a filter
of 100 MB at best, and sending that to 600 workers costs half of what it could save. It has been tested, but not measured at a scale where it pays.

**A join that only multiplies rows** under `IN` or `DISTINCT` becomes a semi join: TPC-DS 95 went from 1.75 to 0.46.

## Late materialisation

| Option | Verdict |
|---|---|
| Hand the sort's cutoff to the scan as it improves | Not built. Each task starts with no cutoff, so it would still decompress its first pages of every column |
| Fetch by row position | Not built. Scans have no positions in a plan |
| Find the first key's N values first, then scan for rows with those | Chosen. It is an ordinary filter, so statistics and Bloom filters prune by it |

The ten heaviest events went from 5.2 to 0.7, and DuckDB takes 1.8. If most rows tie on the first key the scout is wasted, so it runs only where it reads at most a quarter of the width.

## Tasks sized by work

A stage of 8 MB was one task even if it matched a regular expression against each row. Costly operators now add to a stage's work, but only
to spread it over idle cores: more tasks than that would only make exchanges finer.

## One large CSV file

Only the quotes before a newline tell whether it ends a record. All pieces are scanned at once on the guess that they begin outside quotes, and a wrong guess is scanned again.
Each part is then inferred, converted and sent as a file of its own. The CPU time is unchanged, and was already near DuckDB's.

## The main job

Its profile is flat: zstd has 12%, and nothing else over 4%. None of the above touches it much.

## Where it stands

Time over DuckDB's on a quiet machine, on 16 cores as four workers. "After" is 56654c3, which is before the single estimator, the semi joins, the sums of few groups
and the new exchange. It is the better of two runs, and of three for TPC-H. No quiet run of a later commit was made.

| | bbb308d | After | Goal |
|---|--:|--:|--:|
| The main job, at 15 million orders | 0.66 | 0.63 | 0.55 |
| With a UUID key; with 17% of the orders; with 1% | 1.00; 1.22; 0.92 | 0.77; 0.93; 0.95 | 0.85 |
| 26 everyday queries: geometric mean; the worst | 1.16; 10.6 | 0.74; 2.7 | 0.8; 2 |
| TPC-H at scale factor 10, in all | 1.08 | 0.98 | 0.85 |
| TPC-DS at scale factor 10: in all; the worst | 1.06; 4.2 | 0.97; 3.2 | 0.85; 2 |

On the busy machine, the 38 queries on visits took 1.93 times DuckDB's time before. Afterwards three runs gave 0.95, 1.31 and 0.95, and their CPU time 0.87, 1.11 and 1.00 times.
Loading a CSV file of 660 MB took 5.4 times DuckDB's on 8 cores before, and 0.92, 1.48 and 0.93 times on 16 cores afterwards.
