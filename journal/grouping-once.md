# Grouping once

**Decision.** A grouping does no work for groups that a limit drops. Distinct values are exchanged once, and counted where they
lose their repeats. Final tables are small enough for the CPU's cache. This follows [Large groupings](large-groupings.md).

## The problem

On queries that nobody had tuned for, large groupings took 1.4 to 4 times the fastest peer's time. Averages were finished for eight
million groups before a top five. `GROUP BY ... LIMIT` built every group. Two distinct counts under a cube exchanged 64 million rows.

## What each change gains

CPU seconds on 8 million rows: development builds, one worker of four cores, the best of two or three runs on a busy machine.
A difference under 15% means nothing. Each query is one that mainly this change touches. DuckDB 2.0 ran on four threads.

| Change | Query | Before | After | DuckDB |
|---|---|--:|--:|--:|
| A top-N's cutoff is tested key by key, and only the groups that pass are finished | Two averages for each of 8 million keys, top five | 3.6 | 2.4 | 2.2 |
| Rows are dropped before grouping, unless their key can be among the first | `GROUP BY link LIMIT 100` | 2.4 | 0.42 | 2.4 |
| Values lose their repeats before grouping sets copy them, and the sets are made in the same task | Two distinct counts under a cube | 38 | 7.2 | 16 |
| Each distinct call is finished in its own branch | Two distinct counts by day | 3.6 | 2.8 | 1.9 |
| Plain calls read the table apart, and are not carried beside each value | Three plain calls and a distinct count | 3.0 | 1.6 | 1.4 |
| Rows are grouped before a call collects their distinct values | `string_agg(DISTINCT ...)` in 100,000 groups | 7.5 | 0.61 | 1.0 |
| Final tables of 12 MiB, and new keys that go straight in | `count(DISTINCT)` of a million integers | 1.2 | 1.1 | 0.66 |

The last gain is within the noise. The main job at 3 million orders was level: 11.9 CPU s before, and 12.2 after.

**The shortlist of groups.** Any values of a key that occur give a true cutoff, so each task learns one from a sample. A later group may
then lose just some of its rows. So the rule leaves out calls that could overflow on a part of a group, and anything that is computed before the limit.

**The size of a table.** Alone, in nanoseconds for a key:

| Keys in the table | Guessing in passes | Straight in |
|---|--:|--:|
| 32,000, all new | 19.9 | 10.7 |
| 131,000, all new | 26.0 | 9.7 |
| 2 million, all new | 37.6 | 36.5 |
| 32,000, each eight times | 10.3 | 14.9 |

So a table chooses by its last pass. The limit of 128 partitions for the cache's sake is reasoned, not measured.

## What did not pay

| Tried | Result |
|---|---|
| Huge pages for the whole heap | 10 to 13%, which is within the noise, and memory is then held in larger pieces |
| Prefetching into the second-level cache | Nothing |
| A builder of strings of our own, for `\|\|`, casts and the states of float sums | Nothing, in seven queries |

## What is left

| Query | Now | DuckDB | Where the time goes |
|---|--:|--:|---|
| 150,000 long keys that are computed | 4.8 | 3.4 | Each of 16 tasks sees nearly every key |
| 8 million pairs of an integer and a long string | 7.2 | 3.8 | A fifth compresses the strings for the exchange and expands them, and a fifth numbers them twice |
| A float sum for each of 8 million groups | 4.9 | 2.2 | Exact sums are encoded and decoded for each row |
| A percentile for each of 5,000 groups | 1.4 | 0.75 | Two passes and a sort |
| `regr_slope` for each of 5,000 groups | 0.82 | 0.37 | Exact sums |

Handing partitions over with their hashes, as DuckDB does inside one process, was not built: an attempt's output must outlive its worker.
