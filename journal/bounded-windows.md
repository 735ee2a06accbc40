# Bounded windows

**Decision.** Sorted rows go onto a tape that overflows to disk, and are answered a batch at a time once their partition has
ended. Any aggregate works over any frame with the accumulators of `GROUP BY`, by merging the states of the rows that
neighbouring frames share. Calls that would keep all their rows are rewritten, where they can be, into calls that do not.

Figures are CPU nanoseconds a row, without the sort, from
`cargo run --release -p crossdock-operators --example measure_operators window`: 2 million rows in a share of 24 MiB, the median of
seven runs, on a machine with a load of 150 on 32 cores. Alternatives were switched on by a temporary edit.

## The problem

`hot_key_in_a_window.sql` has 30 million partitions of a few rows, and one of 30 million rows. Each row needs its partition's
total, so the first row of the large one cannot be answered until the last has been seen. An operator that holds a partition runs
out of memory on that one, and an operator that makes a call for each partition is slow on all the others.

## One tape for both

Rows are numbered, and a batch is answered for all its partitions at once. With small partitions the tape is two batches long. A
large one is written out in blocks, and read back in order through a cache of eight, which covers both ends of a few frames.

| | Partitions of about 4 rows | One partition, on disk |
|---|---|---|
| `row_number` | 5 | 18 |
| `rank` | 27 | 48 |
| `lag` | 22 | 30 |
| The partition's sum | 21 | 35 |
| A running sum | 51 | 127 |
| The sum of 101 rows | 40 | 101 |

`row_number` need not wait for the end of its partition, and so need not spill. It does, because there is one path. That costs it
13 ns a row, beside about 150 for the sort below.

## Frames

| Option | Verdict |
|---|---|
| Add rows that enter and subtract those that leave | Not built. `min` and `max` cannot subtract, so every function would need a second implementation or a fallback |
| A segment tree over the partition | Not built. It is as large as the partition, and is read at random |
| Read each frame afresh | 438 ns for 101 rows, and growing with the frame |
| A tree over one batch's frames (chosen) | 101 ns |

Neighbouring frames are paired, and a pair's parent is the rows that both have. A node's state is its parent's plus a few rows at
each end. Only `merge` is needed, which every two-phase aggregate has, so floating-point sums have the same bits as in `GROUP BY`.

The root of a running sum's tree is still the whole partition so far, once for each batch, which is quadratic: 4,053 ns a row at 2
million rows. So each block of a long partition gets a state of its own, and a long stretch is merged from those: 127 ns.

## What we had missed

We attacked workers of 256 MiB with windows over 20 million events. Every frame unit, `EXCLUDE`, a `lead` of five million rows and forty
calls at once all stayed within the share. These were refused, though they need not have been:

| Query | Why | Now |
|---|---|---|
| `count(DISTINCT x) OVER (PARTITION BY ..)` | It kept every value | If the frame starts with the partition, another window numbers each value's appearances, and a plain `count` sees the first. 8.6 CPU s |
| `median(x) OVER (PARTITION BY ..)` | It kept every row | Another window ranks the rows, and the call sees the one or two in the middle. 10.1 CPU s |
| `lag(repeat(..))` | Arguments were computed for a whole batch | They are computed in slices, as any expression is |
| `max(text)` over a sliding frame, with a few strings of 180 kB | One string was the state of 8,192 frames, and the worker restarted | Fewer rows are answered at once while a long string is on the tape |

## What it does not do

- A partition is sorted and answered by one task. In the query above, the large partition's task lasts as long as its whole stage,
  and more workers do not shorten it: on a quiet machine of 32 cores the query takes 9.7 s, and DuckDB 4.4.
  Splitting it would need each part to learn the totals of the parts before it.
- `array_agg`, `string_agg`, `mode`, and `DISTINCT` or a median over a sliding frame hold their frame's rows, and read each distinct
  frame afresh. A frame that does not fit is refused with SQLSTATE 53200.
