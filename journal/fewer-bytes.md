# Fewer bytes in the exchange

**Decision.** Blocks are sorted by key where a trial shows that it pays, and store neither nulls nor what their partition implies. The
main job sends 2.81 GB instead of 4.49, and its scan stages take about half as much CPU again.

## The problem

On a real network the workers' links decide the time, and they carry the scan and the exchange. [The block format](the-block-format.md)
had concluded that 104 of a row's 161 bits were a random key and a random reference, "which no encoding can shrink". That was wrong. The
key is random, but its partition and its place in a sorted block say much about it. And where a key repeats, so does the reference.

## What was built

The savings are our estimates for an ordinary event. Only their sum was measured.

| | Bits saved | |
|---|---|---|
| Sort each partition of a chunk by key, and send gaps | 9 | A radix sort on 24 bits. Other keys are sorted by their hash, which still forms runs |
| … and runs, in every column that depends on the key | 2% to 45% of 105 | The share of rows whose key is already in the chunk. So chunks grew from 100,000 rows to a million |
| An invertible partition function | 7.6 | For one integer key: `(key % n + hash(key / n)) % n`, and only `key / n` is sent. It saves more with more partitions, where blocks are smallest |
| Nulls take no room, and the planner blanks what a `FILTER` ignores | 13 | |
| Codes of varying width | 12 | Exponential Golomb, with the lengths stored apart. Huffman or ANS would save under a bit more, and need a table in each block |

Sorting destroys the order of a clock, which cost `orders` as much as its key gained. So each chunk encodes its median partition both ways.

| Main job, 30 million orders, MB | Before | After |
|---|---|---|
| Events | 3,495 | 1,968 |
| Orders | 774 | 673 |
| Later stages | 223 | 164 |

At full size few keys repeat within a task, and blocks have about 200 rows. We estimate a quarter less there, and have not measured it.

## Other data

3 million orders and 20 million events, two runs each. The machine was shared and overloaded, and other changes lie between the two builds, so trust the bytes more than the CPU.

| | MB before | After | CPU s before | After |
|---|---|---|---|---|
| As generated | 469 | 324 | 6.9, 6.2 | 8.4, 7.3 |
| The key is a UUID in text | 1,112 | 540 | 11.2, 10.7 | 9.6, 8.9 |
| Amounts are doubles (ALP's first step) | 711 | 348 | 7.7, 7.9 | 8.6, 8.6 |
| Grouping by street address (FSST) | 78 | 21 | 1.9, 1.8 | 1.4, 1.5 |

Text is now validated once for each batch, and not string by string. The encoding of serial numbers was written for our own
tracking references, so it had to earn its place on other strings. It did, and UUIDs share its code:

| Bits a row | With it | Without |
|---|---|---|
| TPC-H's `Customer#000000001`, in order; at random | 8.4; 29.1 | 20.1; 32.1 |
| Invoice numbers | 33.1 | 38.1 |
| Timestamps as text | 30.1 | 37.7 |
| MAC addresses | 32.1 | 39.6 |

It was also 7% to 40% faster, writing and reading together.

## The price

Scanning and sending 64 million events took 6.3 to 7.5 CPU s before, and 10.5 to 12.1 after, on the same busy machine. For the
whole job that is a fifth to two fifths more. Behind a capped link, whose cores are mostly idle, it is free. On loopback it is not.

The largest item was picking a block's rows out of a chunk of 40 MB, until [rows were packed first](packing-rows.md). We guessed that the cause was a whole cache line fetched for each value, and staged
every batch in the order of its partitions (b28aa96). Picking got 40% faster, and the reordering cost all of that: the chunk goes to memory and back either way.
77ba7e2 removes it. A smaller chunk would help, and would give back most of the runs.

Not built: one column as a difference from another, such as a promised date from an order date (we estimate 1.5%), and dropping the sort where links are fast, which would make a rerun write other bytes.
