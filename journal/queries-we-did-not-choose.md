# Queries that we did not choose

**Decision.** Groups that are grouped or windowed again are exchanged once. A long string that is a whole key is looked up once. Rows that pass
a partial aggregation get their states directly. This follows [Grouping once](grouping-once.md), [Cliffs](cliffs.md), [Text in one pass](text-in-one-pass.md)
and [A driver's batch as one statement](batches-as-one.md), and has the first release figures for all four.
**The cliffs and the text files are mended. The goal of 0.6 of the fastest peer's time on new queries is missed.**

## Where it stands

Release builds on a quiet machine of 32 cores, alternately, three times each, beside DuckDB, Hyper, ClickHouse and Polars. Every answer was DuckDB's.
A query's time is the better of its first two runs, so the column cache was still empty. **5c1286ef is before this page's changes,** which have no release figures.

| Geometric mean over the fastest peer | 084df81f | 5c1286ef | Its worst query | Goal |
|---|---|---|---|---|
| `gaps.py` | 4.05, 4.20, 4.10 | 1.31, 1.27, 1.28 | 2.2 | 0.7; 1.5 |
| `untuned.py`, which is most like the suites that are held back | 0.96, 1.02, 0.99 | 0.99, 1.11, 1.01 | 2.4 | 0.6; 2 |
| `in_place.py`, over DuckDB | 7.2, 7.2, 7.2 | 0.80, 0.76, 0.74 | 3.3 | 0.7; 1.2 |
| psycopg: 5,000 inserts; 100 updates | 3.2 s; 3.1 s | 0.10 to 0.15 s; 0.08 to 0.11 s | | |
| JDBC, 20,000 inserts of four columns in a transaction | 10 s | 0.89, 0.65, 0.67 s | | 0.4 s |
| The same with autocommit | | 1.8, 1.8, 1.9 s | | |
| JDBC, 200 updates | 10 s | 0.07 to 0.14 s | | 1 s |

JDBC ran on four cores of a busy machine, and its figures for 084df81f are from an earlier run. The suites that are held back, and TPC, were not run.

## Where the time goes

| Miss at 5c1286ef | Cause |
|---|---|
| First and second runs | They take 1.5 to 4 times a later run's CPU. The kernel has 20 to 40%, mostly for new pages. Snappy has 10 to 15%, and up to 45% on text |
| Long keys, 2.2 | The exchange compresses and expands them (a quarter), and both phases number them (a fifth). Each of 32 tasks meets most keys |
| Unique keys, 2.1, and distinct counts, 1.9 | A final table takes 25 ns for a new key, against 10 in the second-level cache. The exchange takes another 30, which no peer pays. The floor is about 45 ns a row, or 95 cycles, and we took 80 to 150 ns |
| Percentiles of small groups, 2.0 | Seven stages in a row, and now five. Below 500 rows for each group all rows are sorted, at 300 ns a row, since one group may be of any size |
| Quotients, 2.4 and 1.7 | They are exact, and DuckDB's are doubles. Marking inexact terms was a sixth, and is why this query had become slower |
| `regr_slope`, 1.7 | Exact sums take 11 ns for each of four terms. One task then merged all states, in 21 of the 80 ms |
| A join of two fact tables, 2.3 | `fact IN ('genre-3', 'genre-7')` is planned as the lookup of a rare value. So 15 million rows get six tasks, each of 100 ms while they are not cached |
| One row of 800 columns, 3.3 | Each query merged 32 schemas, and took statistics from every column of each |
| An export to one file, 1.7 | Not profiled |
| JDBC's inserts | The coordinator takes 30 µs a row, spread thinly over decoding, binding and casting. With autocommit, the driver also commits about every 250 rows |

Some queries of 0.1 to 0.2 s were 10 to 25% slower than at 084df81f. We looked for a fixed cost in scheduling, and found none: with eight workers, each stage took
as long as its longest attempt, and a query under 10 ms more than its stages. Only the quotients were explained.

## What each change gains

CPU of the new build over the old on 8 million rows: development builds, one worker of four cores, a busy machine. Both clusters ran side by side, and took turns.
A figure is the median of three pairs, and within 10% of 1 it means little. Each query is one that mainly this change touches.

| Change | Query | CPU |
|---|---|--:|
| Groups are partitioned by the keys of the aggregation above | Distinct items of each of a million buyers | 0.55 |
| | Distinct visitors of each search phrase | 0.62 |
| … or of the window above | A median for each of 100,000 groups; of 5,000 | 0.85; 0.91 |
| Calls that keep their rows are sized by those, and so fit the cache and do not spill | `array_agg` in a million groups | 0.68 |
| Passing rows get their states directly, with the next change | A sum of doubles for each of 8 million groups; two averages | 0.81; 0.89 |
| A new key takes one store, in a tighter loop | A million distinct integers | 0.86 |
| A long string's group is kept beside it | 2.7 million distinct addresses | 0.95 |
| A quick test of a quotient's mark | A sum and an average of quotients | 0.86 |
| A radix sort finishes neighbouring buckets together: alone, 21 to 27 ns a row, from 26 to 39 | Three windows and a deep `OFFSET` | 0.90 to 1.06 |
| New keys and encoded states count as work | On 32 cores, `regr_slope` merges its states in four tasks. The wall time was not measured | 1 |
| Equal schemas are not merged, and statistics come from at most 4,096 columns of footers | One row of 32 files with 800 columns | 0.42 |

**The price of the first.** No statistics tell of a hot key. If one partition turns out lopsided, it would keep one core busy or spill, so all groups are exchanged again by all their keys.
With one phrase in 85% of the rows, that took 1.3 times the old CPU as eight workers. On four cores the partition stayed whole, and the query took 0.74.

## What did not pay

| Tried | Result |
|---|---|
| Windows in partitions that fit the cache | Nothing, in four queries |
| Passes without branches before the radix sort's insertion sort | Nothing |
| Our own count of characters for `length`, 32 bytes at a time | Up to twice as slow as the library's |
| A Snappy decoder that does not branch on the kind of element, as Google's C++ does not | 1.35 to 1.5 times the `snap` crate's speed on most text, and 0.85 to 1.4 on numbers. A tenth of a first run does not justify unsafe code on other people's bytes. The commit "Try a Snappy decoder without branches" has it |

## Not built

- **Cheaper new pages.** Filling a new megabyte took 0.50 to 0.63 ms, 0.33 after `MADV_POPULATE_WRITE`, and 0.17 with huge pages. [The ceiling](the-memory-ceiling.md) rules out the last, and the allocator cannot tell which blocks are new.
- **Shorter tasks on idle cores.** A task gets at least 8 ms of work, so a chain of small stages leaves most of 32 cores idle. The cost to concurrent queries would have to be measured first.
- **Final tables of the right size at once.** Growing them is 4 to 9% of a large grouping, but a task is not told how many rows it will read.

## Looking for more

We wrote 86 queries of groupings, windows, joins, set operations and text, on two tables of 8 million rows, and ran them on four cores of a busy machine. Figures are warm CPU, from one run of the set.
Forty of them, on files in place, took 0.52 of DuckDB's at 5c1286ef, and the worst 2.1: distinct values of concatenated text.
The others ran beside all four peers. The worst were a median beside `stddev` under two correlated keys (4.1), `array_agg` (3.4), distinct long strings (3.4)
and distinct visitors by phrase (2.6). The changes above take a third off the second and the last. **The worst is still over 2.**
