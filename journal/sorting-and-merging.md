# Sorting and merging

**Decision.** Keys are encoded as bytes. The first 96 bits that differ between rows are packed beside each row's number,
and those 128-bit entries are radix sorted. Spilled runs are merged by the same sort, a round at a time, and not by a heap.

Figures are CPU nanoseconds a row for the whole operator, from
`cargo run --release -p crossdock-operators --example measure_operators sort`: 2 million rows of four or five columns, the
median of seven runs. The machine had a load of 150 on 32 cores, and differences under a tenth are within its noise.
Alternatives were switched on by a temporary edit.

## The problem

Every window sorts all its rows, so `hot_key_in_a_window.sql` sorts 200 million, 30 million of them in one task. Keys may be
of any type and width. A sort must finish merging in whatever memory it has, and notice a stop within a second.

## Ordering rows in memory

| | Two integers | Two strings | Already sorted |
|---|---|---|---|
| Compare the encoded keys | 606 | 835 | 40 |
| Pack the differing bits, and compare entries | 151 | 311 | 55 |
| Pack them, and radix sort the entries (chosen) | 145 | 318 | 55 |

Comparing encoded keys misses the cache twice for each comparison. A plain prefix of the key would not cure that, since most
of its bits are null markers, leading zeros and shared text. Packing only the bits that differ does, and costs a third more when the
input was sorted already.

We believed that the radix sort was the gain. It is not: the library's sort of the same entries is as fast. The radix sort stays
because it can be stopped between buckets. One library call over the tens of millions of rows that a large share holds could not
be, and a worker restarts itself when an attempt ignores a stop for 1.5 s.

In the window query's profile, packing takes 8% of all samples, the radix sort 10%, and gathering the rows in their new order 16%.
Prefetching (ae772d6) saves 6% of the sort: 145 against 154.

## Merging

One block of each run is in memory. No row on disk sorts before the least of the blocks' last keys, so every row up to that key is
sorted and emitted. A heap's cost for each row grows with the number of runs, and this does not.

| | Integers, 24 MiB | Integers, 4 MiB | Strings, 24 MiB |
|---|---|---|---|
| A binary heap within each round | 194 | 411 | 394 |
| The packed sort (chosen) | 176 | 360 | 372 |

The gain is modest. It is also less code, since there is one way to put rows in order. A round that has rows of only one run is
passed on as it stands, so sorted input costs 65 ns with a spill against 55 without.

Spilling costs a fifth more than sorting in memory (176 against 145), while the files stay in the kernel's cache. With 4 MiB the
blocks are a few hundred rows and the cost doubles. A run records its largest block, so the number of runs that fit is known, not
guessed. If they do not all fit, only as many are merged as make the last pass possible. Two must fit, or the query is refused.

## With a limit

The rows held are cut back to the best whenever they double, and the worst of those turns later rows away by its first key,
before they are encoded. The first 100 rows take 3.7 ns a row with that cutoff, and 59 without.

## Across the cluster

See [sorting by sampled ranges](sorting-by-ranges.md). Before that, producers sorted and consumers sorted again without using
the order within the runs. For `sorted_export.sql` that second stage was 2.5 of 10.1 CPU s, and for the main job 0.3 of 55.
