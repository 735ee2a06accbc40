# The first rows of each group, and the middle ones

**Decision.** Rows that cannot be among the first few of their group are dropped before the exchange, by comparing them with
their neighbours. Percentiles sort each distinct value once, with its count.

## The problem

"The three dearest events of each depot", "each depot's latest event" and "the median weight" all became a window. A window
exchanges and sorts every row, and gives each partition to one task. In a survey of analysts' queries, the three percentiles
took 4.7 to 6.7 times DuckDB's CPU. The others were near DuckDB, but one depot has a ninth of the rows or more, and no number of
workers would make its sort shorter.

All figures are CPU seconds at 3 million orders, on two workers of three cores, from one run each on a busy machine.

## A shortlist

| Option | Verdict |
|---|---|
| Run the window in each task as well | Not built. It needs no new operator, but the sort is the cost, and tiny groups would pay it twice |
| A running cutoff for each group | Not built. Events are stored in order of time, so for "the latest" each row is the best so far, and none is dropped |
| Hold 16 batches, and drop what is beaten among them | Chosen. It remembers nothing from one round to the next, so it never spills. It borrows the join's index and its places |

| Query | Before | After | DuckDB |
|---|--:|--:|--:|
| Three dearest events of each depot | 6.35 | 1.17 | 6.43 |
| `DISTINCT ON` the depot, latest event | 5.44 | 1.73 | 2.86 |
| `row_number() <= 10` with no partition | 5.66 | 0.92 | 3.57 |
| `rank() <= 3` for each carrier's orders | 0.70 | 0.17 | 0.64 |
| `LATERAL (... LIMIT 3)` for each depot | 0.53 | 0.26 | 1.01 |
| Latest event of each order, about seven rows a group | 4.01 | 3.25 | 5.10 |
| Groups of one row, where nothing can be dropped | 0.50 | 0.64 | 0.49 |

The last line is the price. A round that drops under an eighth is followed by fifteen that are not tried. Only the order's first key is
compared, so rows that tie on it all stay. `dense_rank` gets no shortlist, nor does a window that also has another kind of call.

## Percentiles

Prices, weights and temperatures repeat. So the rows are first grouped by the value too, in two phases like any aggregation, and
the window adds up counts where it used to number rows. The two windows that ranked and counted are also one now, with one sort.

| Query | Before | After | DuckDB |
|---|--:|--:|--:|
| Median weight of all events | 5.63 | 0.59 | 0.79 |
| Two percentiles of the price, by service level | 1.17 | 0.38 | 0.21 |
| 90th percentile of the temperature, by depot | 1.63 | 0.55 | 0.23 |
| The median beside an `avg` of floats, which cannot be made from parts | 1.47 | 1.20 | 0.29 |
| The median of 20 million values that all differ, in six groups | 7.09 | 9.58 | 1.02 |

The last line got worse, by the grouping that merges nothing, though its wall time did not grow (5.4 s before, 3.8 after). We took that trade because
statistics do not say whether a float repeats. Its profile is flat, so only not sorting would mend it: a first pass could count values in buckets, and
a second sort only the bucket that holds the answer. That reads the input two or three times, and was built later: see [large partitions](large-partitions.md).

Percentiles of several columns still sort every row once for each column. d7c69a0 merged their values too: it repeated each row
for each column, and ranked them all in one sort. On two workers of two cores:

| Percentiles of | As it is | Merged | DuckDB |
|---|--:|--:|--:|
| Two columns that repeat, in six groups | 13.26 | 5.38 | 1.40 |
| Three that repeat, beside an `avg` of floats, by depot | 4.67 | 5.59 | 1.08 |
| Two, in groups of about two rows | 5.76 | 10.98 | 3.21 |
| Three that all differ | 3.79 | 12.87 | 0.73 |

It loses more often than it wins, and was removed.

## `count(DISTINCT x) GROUP BY k`

This exchanges twice, by `k` and `x` and then by `k`. Exchanging by `k` alone would save the second: a stage of 0.30 of 2.47 CPU s when `k` is the
order, and some of the stage before. We left it. All the values of a hot `k` would then meet in one task that cannot be split, and
estimates do not see hot keys. As it is, that query takes 1.3 times DuckDB's CPU.
