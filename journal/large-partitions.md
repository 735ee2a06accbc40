# Large window partitions, and percentiles by selection

**Decision.** Where a window or a percentile would sort a few huge partitions, the optimiser reads the input twice: once for a
small summary, and once to join the summary back. No operator was added.

## The problem

A partition had to be sorted whole by one task. On 16 cores `sum(x) OVER (PARTITION BY status)` took 10.6 times DuckDB's time,
two percentiles by depot 8.3 times, and a running total with no partition 6.8 times. More workers would not have helped.

## Three rewrites

- **An aggregate of the whole partition** becomes a `GROUP BY` and a join.
- **A running total, minimum, maximum, count or rank** is computed within ranges of the order's first key. A summary with a row for each range gives what the earlier ranges add.
- **A percentile** counts the values in ranges, and then sorts only the ranges that hold it.

A range is the leading bits of the value's distance from an origin, as a float. That needs no sample, and suits even and
skewed values alike. If all values fall into one range the answer is still right, and the first pass was wasted.

| Option | Verdict |
|---|---|
| Run the window on the ranges of the distributed sort, and pass a carry from task to task | Not built. It would serve text keys too, but two stages must agree on their ranges, and a recomputed input must not move them |
| Keep a group's values in memory, and select there | Not built. It is the fastest, but a group that estimates missed would then fail where it now spills |
| A plan in two passes | Chosen. It spills, retries and splits as any aggregation and join do |

CPU seconds at 6 million orders, on two workers of four cores on a busy machine. The last column is from a quiet machine, at 15 million orders on 16 cores.

| Query | Before | After | DuckDB | Time over DuckDB's |
|---|--:|--:|--:|--:|
| Share of the total of a status | 0.79 | 0.30 | 0.43 | 10.6, now 1.2 |
| Two percentiles by depot | 5.10 | 1.38 | 1.12 | 8.3, now 1.3 |
| Running total, no partition | 2.83 | 2.18 | 1.32 | 6.8, now 1.4 |
| `rank()` in four partitions | 1.35 | 2.68 | 5.90 | now 0.35 |

The last line is the price: twice the CPU, spread over all cores and not four. So the rewrite needs an estimate of at most 64 partitions, of 250,000 rows each.

## What it does not cover

`lag`, moving frames, running sums of floats and orders that begin with text still sort a partition in one task. So does one
hot partition among hundreds. That task spills once it outgrows its grant, even if its worker has memory to spare.

## What went wrong

These are the first rewrites that put a join directly below a filter after predicate pushdown has run. Join ordering silently dropped a condition that
read only one input, since it had never met one, so a `HAVING` on a percentile, or a `WHERE` above such a window, was lost. The tests written with the
rewrites had no filter above them, and the usual fuzzing has tables too small to trigger them. The fuzzer's large tables found it at their twelfth seed.
