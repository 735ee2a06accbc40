# The worst kind first

Five suites were timed beside DuckDB, Hyper, Polars and, for two, ClickHouse, on the same Parquet files and four cores: TPC-H and TPC-DS at scale 3, an analyst's queries on
3 million Harrowgate orders, everyday work that nobody tuned, and common groupings. Each query that lost to its fastest peer was profiled, and its kind mended.
The machine's load was 70 to 140 on 32 cores, so the figures are warm CPU milliseconds, old and new alternately. A difference under 15% means nothing.
Each query below is dominated by the one change beside it.

| Kind | Before | After | Best peer | Change |
|---|--:|--:|--:|---|
| Seven skewed joins under `min` | 2,513 | 396 | 3,192 | The small side is grouped first |
| A comparison with a scalar subquery, over joins (TPC-DS 6) | 212 | 73 | 197 | A copy that cannot fail filters below the joins |
| Hours and days in a zone, 8 million rows | 475 | 124 | 389 | Tables of days; one offset for a batch |
| Months and weekdays, 20 million rows | 830 | 192 | 1,098 | Tables of days |
| Three quotients of each of 8 million rows | 714 | 507 | 413 | Exact division by doubles |
| A histogram by `floor(x / 100)` | 795 | 280 | 188 | Estimates in vectors; a decimal as the key |
| A moving average of 6 million doubles | 2,124 | 1,135 | 840 | Sliding totals |
| Running sums and maxima (TPC-DS 51) | 1,152 | 822 | 1,098 | Sliding totals |
| An average for each of 8 million groups | 2,445 | 2,024 | 1,750 | 128 bits instead of big integers |
| Casts to and from text | 652 | 451 | 332 | Rows are written end to end |
| `ILIKE` on accented text | 196 | 133 | 286 | The batch is lowered in one pass |
| `LIKE '%ton%'` on short names | 158 | 130 | 228 | One search runs over neighbouring rows |

## Plans

**Duplicates in joins.** The skewed join expected 230 rows where it found 330,573, and ended with 34 million. Better statistics would not have been enough, since the skew of three tables was
correlated. So `small_sides` does not ask how large the join will be. It groups a side that is 200 times smaller than the other, if one of its tables repeats the keys.
Where that finds nothing it costs a small stage: two other joins went from 594 to 603 and from 260 to 302.

**Scalar subqueries.** Such a join may not move down, since it fails on two rows only if some row reaches it. `scalar_filters` leaves it, and adds `count(*) > 1 OR test` below.
A subquery that could fail by itself, even by an addition as in TPC-DS 54, is not copied.

## Kernels

**Tables of days.** Finding a batch's distinct days by hashing cost a sixth of the query, and failed when dates spanned years. A table over the span needs no hashing, and outlives the batch.
It computes days that no row has, so a failure only makes it give up. The same would work for any integer of a small range, but `factorial(n)` for every `n` in a range could take minutes.

**Division.** A 128-bit division and two more for the operands' first digits took 27 ns. The quotient is now estimated in doubles and corrected by its exact remainder, with no branch.
The peers divide doubles and keep 16 digits, so this kind stays behind them.

**Sliding totals.** The tree of frames serves any aggregate, but encodes and merges a state for each row. A total that gains and loses rows is usually inexact for doubles.
Ours are exact sums, so the bits are the same. An infinity, a value beyond 64 bits or an overflow hands the window back to the tree.

**A wrong guess:** copying exact sums of varying length looked like the cost of `stddev` in millions of groups. Loads and stores of a fixed size gained nothing measurable (1,653 and 1,697).

**Sort keys** are now read in pieces of one size, with prefetching. A rank within few partitions went from 1,524 to 1,041 in one series and from 1,200 to 1,154 in another, and a `lag` did not change.
Counting equal values before a `mode`, the faster root, the intercept in 256 bits, prefixes for `min` of text and the savings in `replace`, `split_part` and casts to `jsonb` were not timed by themselves.

## Where the suites stand

These are geometric means of warm CPU time, with the other changes of the same day. The peers were timed earlier, under another load. That matters: the old build's ratio on TPC-DS
was 0.40, 0.50 and 0.61 in three series. So compare the two builds with each other. Wall time on a quiet machine, scale 10 and cold caches were not measured.

| Suite | 272f9ed1 over the best peer | Now | Now over DuckDB |
|---|--:|--:|--:|
| TPC-H | 0.34 | 0.32 | 0.24 |
| TPC-DS | 0.61 | 0.59 | 0.34 |
| The analyst's queries | 0.89 | 0.71 | 0.46 |
| Everyday work | 0.80, at worst 2.15 | 0.56, at worst 1.33 | 0.37 |

`benchmarks/functions.py --rows 300000` had 34 cases over twice DuckDB's time, and has 29. About a third of those differ from run to run.

## Where the time goes

- **TPC has no peak left.** No function takes over 6%, and the kernel takes 13%. Hash tables of groups, copying and unpacking cached columns come first.
- **Large groupings** take up to 1.8 times ClickHouse's time. The final phase numbers long strings in one table, and then looks the number up in another.
- **Windows** now mostly wait for their sort. A leading text key fills the 96 bits of the first round, and later rounds miss the cache.
- **Exact statistics in many groups** encode, compress and merge a state for nearly every row. Sending the rows themselves would be cheaper, but only if the groups really are many, and no statistic says so.
- **`string_agg`** encodes every value as a row, and **logarithms and powers of `numeric`** compute digits that DuckDB does not.
