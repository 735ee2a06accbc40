# The spilling hash join

**Decision.** One operator does every kind of join. It builds in memory until it is refused, and only then partitions
both sides to disk. A pair of partitions is joined by the same code, from whichever side is smaller. When
partitioning stops helping, the build side is taken in chunks. The build side's layout and its index have since [changed](encoded-joins-and-aggregates.md).

Figures in nanoseconds are CPU time for each probe row, building included, from
`cargo run --release -p crossdock-operators --example measure_operators`: 2 million probe rows and 300,000 build rows
on one thread, the median of seven runs. The machine had a load of 150 on 32 cores, and one binary varied by up to
12% between cores, so rows that are compared ran on the same core. Alternatives were switched on by a temporary edit.

## The problem

DataFusion's hash join does not spill. With workers of 256 MiB, the whole cluster has less memory than the main job's
build side. One key holds 15% of the events, and no hash can divide a key. And the usual case, a join that fits,
must pay nothing for any of this.

## When it does not fit

| Option | Verdict |
|---|---|
| A sort-merge join for large inputs | Not built. It is a second operator, chosen from an estimate. Sorting one side alone costs 176 ns a row in 24 MiB, more than the whole spilled hash join |
| Partition from the first row, and spill only some partitions | Not built. It degrades more gently, but every join that fits would pay for partitioning |
| Build whole, and partition everything when refused | Chosen |

| Share | ns a row, 12 columns, random keys |
|---|---|
| 400 MiB, no spill | 61 |
| 24 MiB | 123 |
| 4 MiB | 137 |

So spilling doubles the cost, even if the build side was only a little too large, and after that less memory costs little.
We accept the step because the planner sizes partitions to fit: a spill is what happens when it was wrong, or a key is hot.

- **Sides swap.** A key that is hot on the build side alone lands in a pair whose other side is small. That side is built.
- **Chunks.** If a partition did not shrink by a quarter, hashing again would not help. The probe side is then read once for
  each chunk of the build side, and one bit for each probe row remembers a match, for outer, semi and anti joins.
  A join without keys is the same thing from the start, so there is no nested-loop operator.
- **Null keys** at first went through the partitions like any other, and all met in one, which was then divided again for
  nothing. Now they are dropped, or written aside if the join keeps them (078bc1f).
- **Spill blocks** are the exchange's: packed and checksummed. The first version gathered each partition's rows into a
  batch and encoded that. The encoder now picks the rows itself, which saves a copy (f39a21e). No figure was kept for it.

## The index

Integer keys, however many, are packed into one word by their ranges on the build side. If the range is dense, the word is
the place in an array. Otherwise it is hashed into slots of four bytes, with a tag in the bits that the row number leaves.

| ns a row, no columns out | Keys near in time | Random keys | Dense keys, 2 million built |
|---|---|---|---|
| Arrow's comparators, as for any type | 13.8 | 17.3 | 50 |
| Packed words, hashed | 11.9 | 12.8 | 54 |
| Packed words, as places | | | 21 |

String keys take 46. A fourth kind, a bitmap with ranks for keys that a filter has thinned, was built in d1e338b and removed in
078bc1f. Its figures were not recorded. Its case, every 20th of ascending keys, takes 10 ns without it.

**Prefetching** (ae772d6) was expected to matter most. At this size it does nothing for finding a key (12.8 ns with, 12.6
without) and saves a tenth when twelve columns are gathered (61 against 68). This processor has 260 MB of shared cache, so
larger build sides or smaller caches should gain more; we have not measured that.

## What the main job spends here

On 8 workers, the stage that joins and partly aggregates takes 23 of the workers' 55 CPU seconds. As shares of all nodes' samples:

| | % |
|---|---|
| Finding keys | 3.5 |
| Gathering the build side's columns | 4.0 |
| Copying and indexing the build side | 2.7 |
| Comparing two string columns | 3.3 |
| Finding groups | 2.6 |
| Updating eight aggregates | 3.9 |
| Measuring each output batch | 0.6 |

Nothing stands out. Two things were cut: the string comparison no longer checks bounds, nor prefetches the side that is
already in cache (its loop fell from 2.3% to 1.6%), and output is not measured when the build side's strings are all short.

We guessed that batches of 8,192 joined rows, about 1.5 MB, were overflowing the second-level cache. With the output cut to
2,048 or 1,024 rows the stage took 22.5 and 23.7 CPU s, against 22.6. The guess was wrong, and batches stay whole.

## A broadcast table is built by every task

In TPC-H at scale 10, indexing build sides and making their key filters is about 8% of all CPU time, and much of that is the
same table built by 32 tasks. One table for each worker would save three quarters of it. We did not build that. The planner
gives a stage with a large broadcast about one task for each core, so the copies are built at the same moment, and with a shared
table three cores of four would wait for the fourth. It would save CPU and memory but no time, and the table would belong to
no attempt's share and to no attempt's stop. On a cluster that is always busy the balance would differ.

## What it cannot do

A key that is hot on both sides gives the product of its counts, and that takes the time it takes. Semi and anti joins
avoid it where they can: a row that has matched is passed over. That does not help `NOT EXISTS` a later row of the same
key, which ran for 90 s on 20 million events until we cancelled it. The optimiser now compares with each key's latest row alone,
and it takes 6 CPU s.
