# Joins and aggregates on encoded columns

**Decision.** The join holds its build side as integers, row by row. The aggregate updates a group's one-word states together, in
short prefetched passes. Both take and give encoded batches, and they share one hash index. The join does not partition itself to
the cache's size: small partitions of the exchange do that better. Spilling is unchanged: see
[the hash join](the-spilling-hash-join.md) and [hash aggregation](hash-aggregation.md).

## The problem

On the main job, building, probing and gathering took 14.4 CPU s and aggregating 12.3, where a prototype with only fast paths needed
5.0 and 4.4. Each of eight build columns cost its own cache miss. Decimals were 128 bits wide, and serial numbers were spelled out.
Each aggregate call made its own pass over the batch, with a branch for nulls.

## How it was measured

The job on 3 million orders and 20 million events, on one worker of four cores. The machine had a load of 50 to 300 on 32 cores, so one
binary varied by a third. Compared versions ran alternately, and single changes were switched off at run time. "The stage" is the CPU
time of the stage that decodes both exchanges, joins, evaluates the calls' arguments, aggregates and writes.

| | Before | After |
|---|--:|--:|
| The stage, CPU s, with encoded exchanges and expressions too | 3.0 | 1.8 |
| Functions of the join and the gather, in `perf` | 0.74 | about 0.45 |
| Functions of the aggregate | 0.53 | 0.40 |
| Memory reserved for a build row, bytes | 155 | 86 |

The rows from `perf` leave out loops that have the standard library's names, except the gather's. The prototype's two figures are 0.50 and 0.44
at this size. What is left is mostly waiting for memory: 9 ns a probe row to find its key, 7 to gather, 12 to update states, and 6 to find its group.

## The build side

A column is held as integers while one encoding suits all its batches: narrow values, the bits of doubles, a template's numbers, or
codes for up to 1,024 strings from any number of dictionaries. A batch is measured before it is accepted, because one that does not
suit turns the whole column flat. Columns of integers then become records with byte-wide fields. Nulls stay in bitmaps.

| The stage, least of three or four | Events follow their orders | Events shuffled | Shuffled, one table of 3 million rows |
|---|--:|--:|--:|
| Records | 1.15 | 1.65 | 4.6 |
| Narrow columns, each by itself | 1.23 | 1.98 | 4.9 |
| Records, and 8 partitions within the join | 1.74 | 1.81 | 4.3 |
| Records, and 64 partitions within the join | | 2.16 | 5.3 |
| Records, and output cut to 4,096 or 2,048 rows | 1.25, 1.35 | | |

So records gain 7% to 17% by themselves, and most of the gain is from narrow values. Making records holds the values twice for a moment.
Without room for that, the columns stay apart, since a spill would cost far more.

**Partitioning to the cache's size lost.** The commit "Try a join that is partitioned to the cache's size" has it, and the next removes it. It sorted each batch of both sides
by the hash's top bits, and regrouped a window of 1 to 6 million rows. That costs about 30 ns a row. With the usual 160,000 build rows it gains nothing even on shuffled
events. With 3 million it gained 7% to 23% in three series whose ranges mostly overlap, while the same rows in small partitions of the exchange took a third of the time.
The prototype had promised 45%, but it partitioned in the exchange, where that is free. A choice at run time would also have to build the table again.

We guessed again that smaller output batches would stay in the cache, and were wrong again.

## One index

The join had linear probing in branch-free rounds, and the aggregate had buckets. Both now use the buckets. At first that made joins whose probes mostly
miss slower, because every miss was searched for twice. Now the first pass knows a miss for sure unless the bucket is full. `perf annotate` also showed a half-vectorised search, and
time on stores whose address depends on a comparison. With intrinsics, a bitmap of wrong guesses, and buckets that shift on insertion, TPC-H 9 at scale 2 went from 0.71 to 0.61 CPU s.
A key's word of null flags is left out until a null comes, and a table that fills quickly grows fourfold. Together those halved the time spent growing, 0.10 to 0.055 s
for a group for every order. That query as a whole gained only 5%: it waits for buckets.

## States

Counts, sums and extremes describe a batch as terms. Rows that do not count get a neutral operand, unless so few count that visiting them is quicker. A sum's word holds twice its total, plus
one once it has a row, so no sentinel is tested. Bounds rule out overflow where up to 64 groups are summed apart. Elsewhere the processor's overflow flag costs one predicted branch,
which needs no budget of rows. Calls that need the same total of few groups share it.

Groups were already remembered by build row. They are now also remembered by dictionary codes and narrow values.

| CPU s of the whole query, with an encoded scan in both | Flattened for the old aggregate | New |
|---|--:|--:|
| TPC-H 1 at scale 2 | 1.00 | 0.45 |
| Four calls by event type | 1.07 | 0.60 |
| A count by depot | 0.146 | 0.063 |

## Building a shared table together

We let tasks that wait for a broadcast table make its index and its runtime filters while the builder made its records. **No gain could be measured**: the stage took a median of 0.72 s alone and 0.73
together, in eleven runs on cores that other work kept busy. By the profile it should take about a quarter off the time for which three cores wait. Reading the rows, which is about half, is
still done by one task. Dividing it would multiply the requests for every small broadcast, because a task does not know the size of its input.

A second series, on TPC-H's customers and again on busy cores, gave 0.05 s both ways as the least of 21 runs. So the commit "Build a shared hash table on one thread" removed it.

## What it costs elsewhere

These are whole queries, with the encoded scan and exchange. TPC-H at scale 2 went from 7.8 to 6.8 CPU s. The job with free text in place of serial numbers went from 9.2 to 6.9,
a join on that text from 3.9 to 3.1, and 2.7 million groups of text from 9.1 to 8.5. On a worker of 256 MiB the job went from 10.6 to 6.5.
Sums of doubles, and extremes of decimals, still take a pass of their own for each call.
TPC-H 17, which is mostly a scan under a runtime filter, ranged from 16% faster to 14% slower in four series. We blamed the widening of narrow keys for the filter, and removed it.
That gave 0.131 s against 0.140 in one series and 0.162 against 0.151 in another, so it has no proven gain.
