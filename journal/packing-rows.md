# Packing rows before partitioning them

**Decision.** The exchange's writer packs each row into a record of a few words while its batch is in the cache, and stores it beside other records of its
partition. It then sorts and encodes one partition at a time. Writer and reader keep narrow, dictionary and identifier columns as they are.
Writing takes 40% to 65% of the CPU that it did and reading about 70%, for the same bytes. The floor is about 26% for both.

## The problem

Routing, sorting, encoding and decoding took 44 of the main job's 137 CPU s. A prototype with only fast paths took 11, though it sent a fifth more bytes.
A chunk has a million rows, and lay in memory column by column. So a block missed the cache once for every value that it picked, and again for every bit of validity.
[An earlier try](fewer-bytes.md#the-price) had reordered each column by itself, and gained nothing.

## The design

| Part | Instead of | Why |
|---|---|---|
| Every column becomes a few integer fields. Free text and nested values stay outside, and a field says where | A record format for each type | One loop packs everything. An event takes 32 bytes |
| A field keeps its value's low bits, and all records are packed again if that is too few | Widths from statistics, as in the prototype | Computed columns have none. In the main job a clock causes this once in a task, after 58,000 rows |
| Bounds are measured again, without what lies under nulls | The bounds that a column brings | They decide where a chunk ends. A recomputed task must write the same bytes, even if its input comes in another encoding |
| Partitions take slots in pages of up to 64 | A vector for each | Nothing is regrown, and a hot key needs no rule. If partitions are tiny, a page is one slot |
| Each string keeps the form in which it came: code, serial number, UUID or text | Spelling out the chunk when one string does not fit | Only blocks that mix forms pay |
| The reader joins the blocks' dictionaries into one | Entries for each batch | Operators can remember their work on the entries |

These alternatives were reasoned about, not built.

## What each change gains

`examples/shuffle.rs` with 256 partitions, on an AMD EPYC that had up to three times as many busy threads as cores. Runs of one binary differed by up to a quarter,
so small gains come from profiles. Each line is measured against the one before.

| Events, ns a row | Write | Read |
|---|--:|--:|
| Before | 141 to 183 | 27 to 35 |
| Records and pages, from flat arrays; a reader that does not flatten | 93 | 22 |
| The writer takes encoded columns | 71 | |
| Hot partitions are sorted whole (see below), and slots are prefetched before the scatter | no change in all | |
| A chunk is allocated at once, not by doubling | about -10 | |
| Codes of varying width are joined and split in vectorised loops | -2 | -2 |
| The partition function uses 32-bit products | -2 | -1 |
| Nulls and runs are dropped and restored by permutations (on columns that are mostly null) | -5 | -2 in a profile, but none in all |
| After | 53 to 64 | 17 to 19 |

| Other shapes, ns a row, before and after | Write | Read | Bytes a row |
|---|--:|--:|--:|
| Orders, before the small changes | 145, 95 | 41, 32 | 22.4, 22.4 |
| Events whose depot and time are mostly null, medians of 11 | 84, 46 | 19, 14 | 8.0, 8.0 |
| 4 partitions | 73, 52 | 28, 16 | 17.1, 15.9 |
| 4,096 partitions | 168, 99 | 55, 52 | 11.3, 11.3 |
| 8,000 partitions, a grant of 3 GB | 200, 96 | 84, 40 | 12.0, 8.4 |
| 30,000 partitions of 33 rows | 263, 203 | 168, 159 | 20.9, 21.0 |
| A grant of 48 MiB | 85, 52 | 38, 21 | 15.2, 15.3 |
| The key is a UUID | 96, 61 | 14, 10 | 10.3, 10.3 |
| Doubles | 76, 35 | 13, 9 | 3.6, 3.65 |
| Free text beside the key | 244, 139 | 18, 19 | 4.6, 4.6 |
| Free text as the key | 172, 161 | 26, 23 | 8.8, 8.8 |
| A list | 168, 135 | 10, 9 | 13.5, 13.5 |

With 8,000 partitions, the bytes fall because a chunk may now grow until its blocks have 512 rows. Without that, the new writer took 109 ns, the reader 66, and a row 12.1 bytes.
With 4, a partition is now cut into equal blocks and not a full one and a scrap, and the trial of sorting no longer runs for every chunk.

In the whole job at 3 million orders on two workers, these steps fell from between 2.4 and 2.6 CPU s to 1.6. On workers of 256 MiB, with the spills, they fell from 3.9 to 3.0.

## What did not work

- **Sorting a hot partition in pieces that fit the cache** sent 2% more bytes. A block that holds only the hot key has constant columns and a clock in order, and a mixed block has neither.
- **Prefetching the next partition during a sort.** Reading the keys took 31 samples and not 93, but the sort 120 and not 70. The commit "Prefetch the next partition's records during a sort" has it, and the next removes it.
- **Other page sizes.** From 16 to 256 slots we could measure no difference, and 1,024 took 40% longer. We had expected pages to be most of the gain, but records left in their order of arrival took only about 12% longer. Packing is what counts.
- **Prefetching 32 or 256 rows ahead,** or touching every page first, changed nothing.

## What is left

The profile is flat. Moving records to memory and back is about a quarter, the sort a twelfth, and no other loop over a twentieth. Each column still passes through five or six loops over
64-bit values, where most would fit 32. FSST takes nearly half of the time for free text. A block of under a hundred rows spends most of its time choosing encodings, which a chunk could choose once.
