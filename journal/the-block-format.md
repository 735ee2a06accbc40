# The block format

**Decision.** Blocks use encodings that cost a few instructions a value: bit-packed offsets, distances, runs, small
dictionaries, shared prefixes, packed hexadecimal and [serial numbers](the-exchange.md#encoding). Arrow IPC serves only nested types. There is no general
compressor. [A later entry](fewer-bytes.md) adds to these, and corrects the conclusion of this one.

## The problem

The first exchange wrote Arrow IPC with LZ4 (45e7c5d), and the light encodings replaced it in 9e82126. But much else
changed around that time, so the gain was never measured alone. And a compressor might still win where a store's link is
the limit.

## Both sides

883d92b puts IPC back behind a switch, and 359d61d removes it. We gave IPC what help we could: no schema in a block,
strings with offsets instead of views, one `take` for a whole chunk, no validation on reading, and blocks as large as an
attempt's memory allowed, which here is about 450 rows where ours had 256. It did not get dictionaries.

The main job at 30 million orders, on 8 workers and one store, on a quiet machine of 32 AMD EPYC cores. Every run after
a cluster's first is shown. CPU is that of all nodes.

| | Spooled, GB | Seconds | CPU s | Seconds, store at 10 Gbit/s | CPU s |
|---|---|---|---|---|---|
| IPC, blocks of 256 rows | 19.9 | 7.75 | 216 | | |
| IPC | 19.7 | 12.35, 10.16 (the first run: 8.12) | 258 | 31.75 | 147 |
| IPC with LZ4 | 10.8 | 8.17, 8.33 | 226 | 18.44 | 190 |
| Light encodings | 4.71 | 4.03, 3.89, 4.15 | 105 | 9.04, 8.99 | 89 |

There is no trade-off. The light encodings take half the CPU *and* under half the bytes. LZ4 looks for repeated strings
of bytes, and a column of 20-bit numbers in 128-bit decimals has only short ones. Plain IPC saves the compressor's time
and spends it in the kernel: the store alone took 42 to 91 CPU s, against 12.

Larger blocks did not help IPC, as we had thought they would. Its slow runs were slow in the store.

## Fewer bytes still

Behind a 10 Gbit/s link, each 1% of the spool takes 0.04 s each time that it passes. Counting the bits of one row found
three wastes:

- 1% of the keys are null, and so is the reference beside them. They all go to one partition, yet every block had a
  validity bitmap, and a 5-bit length for strings that all have the same one. Each block now decides for itself.
- Events arrive in time order, and partitioning keeps that order within a block. Storing the distance from the row
  before takes about 8 bits instead of 14. This suits any clock or counter.
- A block has about 150 bytes of headers and dictionary.

`examples/shuffle.rs`, with 20 million events in 214 partitions, two runs each on a busy machine:

| | Bytes a row | Write, CPU s | Read, CPU s |
|---|---|---|---|
| Before | 19.0 | 0.95, 1.10 | 0.45, 0.40 |
| Nulls and distances | 18.1 | 1.02, 0.97 | 0.43, 0.48 |
| … and blocks of up to 512 rows, memory allowing | 17.9 | 1.01, 1.05 | 0.39, 0.38 |

The main job now spools 4.48 GB, 5% less, for no CPU that we could measure. We had hoped for 8%, but the hot keys' rows,
which were already small, gain nothing. About 104 of the remaining bits in an ordinary row are a random key and a random
reference, which no encoding can shrink.

Not tried: a second, narrower width for skewed numbers (we estimate 5% of the bytes), and FSST for free text, which is
stored raw.
