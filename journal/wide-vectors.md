# Wide vectors in the exchange and the join

**Decision.** Loops over columns are compiled a second time for AVX-512, and chosen at run time. The block format and the join's records were
changed so that more of their work is such loops. The main job takes a fifth less of its workers' user time, and sends the same bytes.

## The problem

After [packing rows](packing-rows.md), a profile of the whole job on 30 million orders had 61 CPU s, and 22 of them in the exchange's and the join's own loops.
`perf annotate` showed scalar code where we had assumed vectors. AVX2 has no product and no minimum of 64-bit integers, so finding a clock's step was scalar and
bounds took twice the instructions. Packing bits, expanding runs and reading a build row's fields were scalar by design. A null flag became an integer and was measured like one.

## How it was measured

The machine, an AMD EPYC with 32 cores, had a load of 50 to 300 from other work. Builds ran alternately, with equal answers, on the first 3 million orders
and their 20 million events, on two workers. Single changes were switched off at run time. Figures are the workers' user time in the median run of five or seven.
A difference under 5% means little. No wall time was worth recording.

| Change | By itself |
|---|---|
| Everything below | 5.03 s to 4.01 |
| The first group, under AVX2: interleaved bit packing; flags that stay bitmaps; runs and nulls expanded by permutations; partitioning by a division of doubles; one record format for the join and the exchange, moved in tiles of four by four. It had the hot key's blocks and the lookup by runs too | 5.69 s to 4.81. Its parts were not timed apart |
| AVX-512 | 4.17 s to 4.01, and 4.81 to 4.71 in another series |
| A hot key gets blocks of its own without a sort, and a batch of one group is summed in registers | 4.25 s to 4.01 |
| A key is looked up once for each run | 4.06 s to 4.01, which is within the noise |
| The reader keeps its buffers' size, and `CASE .. ELSE NULL` only changes a bitmap | With the sum in registers, 5.46 s to 5.32 |
| A partial aggregation's exchange is sized by the geometric mean of its groups and its upper bound | On 30 million orders, 64 partitions where there were 568. The join's stage went from 17.9 CPU s to 15.3, in single runs under different loads |

We expected AVX-512 to give most of the gain, and it gave a sixth. Once a loop is vectorised at all, it waits for the second-level cache.
`pulp` and `multiversion` also choose code at run time. We did not try them, since the part that we need has twenty lines.

## Other data

| The job | Before, s | After, s | What else changed for it |
|---|--:|--:|---|
| With free text in place of serial numbers | 10.0 | 8.1 | FSST compresses four pieces side by side. Strings of up to 64 bytes are compared without a call |
| With doubles in place of decimals | 9.8 | 8.5 | An exact sum starts with spare low bits, so a new group takes no branch. That showed no gain, because the sum waits for memory. It now prefetches too, which was not timed |

A join lists the pairs of a small group without a call or a branch. With a third table, listing them had been 6% of the job.

## The steps beside their floors

These are single profiles of a warm run on 30 million orders, in CPU s, before columns were cached. The second ran under three times the load, which shows in the last rows.
The floor is the one-thread prototype with only fast paths. Its zstd took about as long as ours, so the columns can roughly be compared.

| Step | Before | After | Floor |
|---|--:|--:|--:|
| zstd | 12.7 | 13.2 | 13.6 |
| Decode Parquet, with its dictionaries | 4.0 | 5.3 | 6.1 |
| Checksums | 0.5 | 0.5 | 1.9 |
| Route, sort, encode and decode blocks; build, probe and gather | 21.6 | 18.5 | 16.3 |
| Expressions | 0.8 | 0.8 | 0.3 |
| Aggregate | 4.3 | 4.4 | 4.4 |
| `memmove`, `memset` and the allocator | 5.8 | 6.6 | within the steps |
| The tasks' other code | 2.9 | 4.3 | 0.5 |
| Kernel | 6.7 | 11.8 | 8, estimated |
| Other threads (after: with a less optimised coordinator) | 2.0 | 5.9 | 5, estimated |

With all of this and a first version of the column cache, the job without its final sort took 54 CPU s on 30 million orders, where 8085fb30 took 67. Those are medians of three
alternating warm runs. The first runs were level, at 64 and 63. Warm, the new build had twice the page faults.

## What is left

The join's stage mostly waits for memory: a batch's columns take about as much as the second-level cache, and push out the build rows that the next batch needs.
A chunk's records still go to memory and back, which is about 2 CPU s. Page faults and giving pages back took about 1 s in the first profile.
Threads still do not share a task's row groups, for [the earlier reasons](encoded-batches.md#not-built). [A cache that stays](a-cache-that-stays.md) has later figures.
