# Sorting by sampled ranges

**Decision.** A large sort samples its keys, partitions its rows by range, and sorts each range once. Where the sample comes from depends on
the input: a whole table is sampled ahead, and anything else as it is computed.

## The problem

Producers used to sort, and report the first key of each of at most 1,024 extents. Each merge task then read every extent that overlapped its
range, and so at least one of every run. On 200, 600 and 1,200 cores the last stage read 1.5, 2.2 and 3.5 rows for each that it returned. Every row was also
sorted twice. And the keys needed an index of every segment in the coordinator, which [tasks without pieces](tasks-without-pieces.md) no longer have.

## Options

| Option | Verdict |
|---|---|
| More extents | The index grows as producers times consumers |
| Always compute the input twice, as Spark does | Not built. It doubles a query that scans much and sorts little, which is the commonest kind |
| Compute a few of the input's partitions ahead | Not built. A partition takes one task's time, which adds half to a stage of two waves |
| Sample while computing; partition in a second stage, where the rows lie | Chosen in general. Sizes are then known, so few rows skip that stage |
| Read only the key columns ahead | Chosen for a table or series without a filter |

We built the fourth first, and expected that one sort less would pay for one more encoding. It did so only for narrow rows. These are the stages' CPU
milliseconds on 3 million orders, as medians of five alternating runs, with nothing else changed (8e641e4c). The machine was busy, and a tenth is within its noise.

| Query | Sorted runs | Sampled while computing |
|---|---|---|
| 20 million pairs of integers | 5,377 | 3,276 |
| 3 million addresses | 2,230 | 2,278 |
| All columns of 3 million orders | 3,011 | 3,474 |
| `sorted_export.sql` | 545 | 592 |
| 300,000 filtered rows | 172 | 153 |
| 3,000 filtered rows | 24 | 22 |
| The first 100 rows | 33 | 34 |
| The main job's last two stages, in one run | 170 | 130 |

Bytes were worse than CPU. Sorted integers pack well, so their runs took 31 MB, against 123 and 96 MB for the two unsorted exchanges. That is why a whole table is now
sampled ahead, which drops the first of those. The sample is an ordinary plan: the key columns, a filter on `random()`, and at least eight splits for each range.
A filtered table is not sampled ahead, since its rows may be few.

With that, and with the new exchange on one side only, sorted runs against ranges took 5,606 and 3,436 ms for the integers, 2,299 and 2,028 for the addresses, and 3,541 and 3,175 for all
columns. The sample is 1 to 6% of that. Filtered sorts remain about a tenth dearer: 622 and 680 for the export. The integers still move three times the bytes that their runs did, though once instead of twice.

The last stage now gathers rows from all over its input, and misses the cache. With a sixth of the usual `task_bytes` it took up to a third less CPU, but the whole query only 0 to 20% less, or even more,
and two results took a fifth more bytes. Ranges kept their size.

## Ties and retries

The bounds are byte strings, chosen once and sent with the plan. A row's range depends only on its key, so the sample decides how even the ranges are, and never the answer.

A key that is a range's worth by itself, as null often is, gets the range from itself to its successor. Those rows are sorted however they are dealt out, so several tasks share them by runs
of producers. That keeps ties in the input's order, which dealing them at random would not, and leaves the partitioning repeatable.
Keys that agree in their first 256 bytes fall into one range, whose sort spills if it must.
