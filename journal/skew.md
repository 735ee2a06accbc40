# Hot keys: split the partition afterwards

## The problem

One order holds 15% of the events, a second 2%, and a third takes a tenth of November's. Hashed into 197
partitions, the largest holds 2,699 MB of decoded rows where the usual one holds about 100 MB. One core would
work on it for longer than the whole job should take.

## Two designs, both built

**Split after the exchange.** Shuffle everything. When both sides have finished, their manifests give each
partition's real size. A partition over twice the usual size is dealt out to several tasks by its producers'
segments, and each of them reads all of the other side's partition. Nothing is guessed, and nothing is known
about keys.

**Never shuffle a hot key's rows** (commit e856259, removed by 1caf282). A first stage samples 49,000 keys
and keeps the commonest eight. The small side's scan sets their rows aside to be broadcast. The large side's
scan joins and aggregates its hot rows on the spot, and partitions only the cold ones. That takes tasks with two
outputs, and the large side must wait for the small one.

Main job, 30 million orders, 8 workers of 4 cores, a quiet machine, three rounds taken in turn:

| | Split afterwards | Never shuffle |
|---|---|---|
| Seconds, no faults | 4.32, 4.09, 4.20 | 4.61, 4.14, 4.10 |
| Seconds, a worker killed | 4.47, 3.87, 4.29 | 4.85, 4.27, 4.24 |
| CPU seconds | 110, 106, 108 | 118, 105, 103 |
| Seconds with the store's link at 10 Gbit/s | 9.37, 9.39, 9.38 | 9.24, 9.07, 9.14 |
| Rows of events spooled | 200 million | 164 million |
| Bytes of events spooled | 3.4 GiB | 3.2 GiB |

## Why splitting stays

We expected 18% fewer rows to save about a tenth of the job. It saved nothing on a fast link, and 2.5% on a slow one.

- **Hot rows are nearly free to move.** In a hot partition's blocks the key, the label and the weight hardly vary,
  so they pack into runs. Those 18% of the rows were 6% of the bytes.
- **Finding them is not free.** Every row is looked up among the hot keys, and every batch is cut in two. On a busy
  machine the scan of events went from 30 to 38 CPU s while the join went from 29 to 23. Handing the mask to the
  partitioner would win back some of that, so perhaps 5% is left in the idea.
- **A sample misses things.** It did not see November's key, whose partition had to be split anyway. So the second
  design cannot replace the first, only join it.

## What splitting must get right

- A side may be split only if the other may be repeated: either side of an inner join, the preserved side of an
  outer, semi or anti join, neither side of a full join. `EXPLAIN ANALYZE` says `must stay whole` otherwise, and the
  join then spills or works in chunks.
- After a split, equal keys are no longer in one task. An aggregate on the join key then takes two phases.
- A hot key can make the "small" side the larger one in a single task, so each task picks its own build side.

## What we got wrong

Partitions were first weighed by their encoded bytes. The hot one looked modest for the reason above, was cut into
too few parts, and was the job's tail. They are now weighed by rows.

Random plans compared with their own run in one task (`crates/planner/tests`) found a join that named one column
twice among its keys, and was repartitioned for ever.
