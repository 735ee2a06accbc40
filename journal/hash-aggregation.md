# Hash aggregation

**Decision.** Keys are packed into a few words and found through small buckets. A group's fixed-width states lie
side by side. Both are prefetched. A full table is handed on, or spilled by hash, as states. How states are updated has since [changed](encoded-joins-and-aggregates.md).

## How it was measured

The main job at 40 million events and 6 million orders, on two workers of four cores, with `perf`. The machine
was shared with other builds, at a load of 50 to 115 on 32 cores, so every figure is CPU time, cache misses cost more
than they would on a quiet machine, and versions were run alternately. "Ours" is the samples in the aggregation and
expression code, plus `memcmp`, some of which belongs to the exchange.

## The problem

The main job puts 197 million joined rows through eight calls, with about 100,000 groups in each task.
`a_group_for_every_order.sql` is the opposite: nearly every row starts a group. The budget for the first was
15 CPU seconds, which is 3 on a fifth of the data.

## States: a vector for each call, or a row for each group

The first version (a60920d) did what DataFusion does: each call owns a vector of states, and sums are 128 bits wide.
I guessed that independent loads from short loops would overlap well enough. They did not. The three sums took
38 ns a row and finding the group 50 ns, since a rarely seen group cost a cache miss in each of a dozen vectors.

The second (dd672be) gives each group one row of 64-bit words. A sum is one word, with a reserved value for "no rows",
and whatever overflows it is set aside. The main job's eight calls then fill exactly one cache line, which is
prefetched. The same commit prefetches in the key table and when comparing two string columns; I did not measure
the three apart.

| CPU s, two runs each | Main job, ours | Main job, workers | Every order, ours | Every order, workers |
|---|---|---|---|---|
| A vector for each call | 6.1, 4.7 | 22.3, 17.7 | 16.4, 14.7 | 28.6, 26.3 |
| A row for each group | 2.0, 1.8 | 14.3, 12.7 | 9.6, 8.0 | 20.4, 16.8 |

The workers' totals also include a few minutes of changes to other parts of the engine.

Huge pages (`thp:always`) were tried on the first version, in the belief that these were misses in the TLB. The main
job took 18.7 and 15.8 s against 15.1 and 14.5, and the other query 23.8 against 24.7. They are not used.

## The index: linear probing, or buckets

With the misses hidden, `perf annotate` showed the rest of the table's time on the branches of linear probing: for a
new key, the length of the search is a coin toss. The index is now buckets of eight 32-bit slots, searched by one
vector minimum (d57d015; linear probing is in its parent). With it, a table that was emptied starts again at its last
size, and states are initialised just before their first use.

| CPU s in the key table, two runs each | Every order | Main job | TPC-H 1 at scale 1, eight times |
|---|---|---|---|
| Linear probing | 4.2, 4.1 | 0.21, 0.25 | 0.38, 0.39 |
| Buckets | 1.9, 1.5 | 0.18, 0.13 | 0.44, 0.46 |

So it loses a little with four groups, where every branch was predictable. The main job's figure is small because by
then groups were looked up once for each build row (`aggregate/memo.rs`). Our whole part of the main job was 1.4 to
1.9 s, or 7 to 10 s if the full data costs five times as much.

## One kind of key

The plan was three tables: for fixed-width keys, for short strings, and for encoded rows. There is one. A short string
is its own 16-byte view. A long one is numbered by a dictionary first, and a nested value is encoded as a string.
That costs long strings a second lookup, and leaves one loop to tune. The other two tables were never built.

## When memory is short

- **A partial aggregate never spills.** It emits its table and starts again. At 131,072 groups it is judged: with
  over 75 groups for 100 rows it is emptied, and with over 95 the next fifteen times as many rows pass straight
  through. These thresholds were reasoned, not tuned. The middle band matters because one key has 15% of the events:
  passing those through would send them all to one task. A table in that band absorbs little but hot keys, so it is followed
  by tables of 8,192 groups, which stay in the cache. On the query for every order, at 30 million, the first stage took 28.3 CPU s
  with those against 32.3 without, and 31.2 with 30,000 groups (one run each, at a load of 120; the later stages did not change).
- **The last phase spills states** to 32 partitions, and divides again with a new hash if it must. One group that
  outgrows the share is refused at once, so the recursion ends. With workers of 256 MiB, the query for every order
  spilled 439 MiB and took 13.0 CPU s, against 11.4 to 13.3 with 2 GiB.

## Calls that keep their rows

`array_agg`, `string_agg` and ordered calls keep encoded rows, and reserve what finishing them takes: four times
their size, and 48 bytes a row to sort them. Percentiles and `mode` did the same, which would refuse the median of any large table. The binder now
puts a window below them, which spills, and they see only the one or two rows that decide the result. A median and a
mode over 40 million rows in three groups took 7.7 s on two workers of 256 MiB. A list of fractions
becomes a call for each.

Spilling one huge group takes about ten copies of it, between the table, the encoder and the file's buffer. We had counted on
four, and an ordered `string_agg` of the hot key restarted a 256 MiB worker. Such a group is now refused before it is spilled.

DataFusion's accumulators served the long tail until e9064ac. By then only the approximate functions were left, each
group's sketch was allocated before it could be counted, and `approx_distinct` beside `count(DISTINCT ...)` ran a
256 MiB worker out of room. A sketch of quantiles also depends on how the rows were divided. Those names now give the
exact answer, at the exact function's cost.
