# A cache that stays

**Decision.** A heavy scan fills only the room that the column cache has had throughout the last two to four minutes. Attempts and I/O threads strand fewer free pages,
and the ceiling gives back only as many as it needs. Warm, the main job's workers take a little over half of the CPU that they did.

## The problem

With [the column cache](the-column-cache.md), the main job on 30 million orders and eight workers of 2 GiB never became warm. Its fourth to seventh runs each took about 60 CPU s of the workers',
against 62 for the first. A third of that was the kernel's, with 2.3 to 3.1 million page faults. Most of the input was still decompressed. On a tenth of the data none of this had shown.

We guessed at the ceiling's purges. Logging the allocator's counts every 50 ms showed them, and what led to them:

1. A scan filled the cache while the query's exchanges were still empty. The query's own 665 MiB of copies then evicted those columns, in every run.
2. One arena cannot use another's free pages. So the process reached the stop line, and the ceiling gave back all free pages, among them those that the copies were about to reuse.
3. An attempt that was only sending its output kept its arena, and its old peak still counted as needed. One slow peer raised a worker's attempts from 5 to 17, which sent copies to the disk and evicted columns.

## What each change gains

A quarter of the job ran on two workers, so each held about what it would in the whole. Figures are the workers' CPU seconds in the third and fourth runs, under AVX2.
Each line adds to the one before. The machine's speed varied by up to a third between lines, so the faults are the steadier figure.

| Change | CPU s | Thousands of faults for each worker |
|---|--:|--:|
| Before | 12.5 to 14.1 | 240 to 420 |
| Heavy scans fill only the room that has stayed free, out of seven eighths of the memory instead of three quarters. Integers of up to 52 bits and clocks are packed. The writer allocates for its task's rows | 13.0, 15.5 | 220 to 400 |
| The I/O threads share one arena | 10.0, 11.5 | 260 to 390 |
| An attempt gives its arena up before it sends. Partial purges came too, but none was needed | 7.2, 7.5 | 20 to 110 |
| A chunk's packed bits are one allocation | 8.1, 8.3 | 16 to 27 |

We had expected the first change to be enough, and it gained nothing while any purge remained. Partial purges were not timed by themselves. On workers of 256 MiB, which have no room for the cache, all
this took a warm run on 3 million orders from 6.5 CPU s to 5.2. With 2 GiB that run takes 2.6, and a cold one 4.7 against 6.1.

Lending thirteen sixteenths instead left 30% of the decompression in warm runs. Huge pages [lost again](noticing-a-dead-worker.md#options).

The whole job, with one worker just restarted on an empty disk, now takes the workers 32 to 40 CPU s and 0.6 to 0.9 million faults. A worker's peak stays at about 1,800 MiB, which is the cache at work.

## The steps beside their floors

Single profiles of the quarter, times four, in CPU s. They leave out the coordinator's 1.2 s. The floor is the [one-thread prototype](wide-vectors.md#the-steps-beside-their-floors), which reads Parquet.

| Step | Before, warm | Now, cold | Now, warm | Floor, cold |
|---|--:|--:|--:|--:|
| zstd | 7.3 | 10.2 | 0.1 | 13.6 |
| Decode Parquet, or pack and unpack cached columns | 2.6 | 2.4 | 0.8 | 6.1 |
| Checksums | 0.4 | 0.2 | 0.3 | 1.9 |
| Route, sort, encode and decode blocks; build, probe and gather; look up dictionaries | 15.2 | 15.4 | 15.2 | 16.3 |
| Expressions | 0.8 | 0.7 | 0.6 | 0.3 |
| Aggregate | 3.3 | 3.3 | 4.0 | 4.4 |
| `memmove`, `memset` and the allocator | 5.1 | 4.4 | 3.6 | within the steps |
| The tasks' other code | 3.2 | 2.7 | 2.9 | 0.5 |
| Kernel | 15.2 | 14.2 | 4.7 | 8, estimated |
| Other threads | 1.6 | 2.4 | 1.9 | 5, estimated |
| **Total** | **55** | **56** | **34** | **56** |

The aggregate's code did not change, so its row shows the noise. No wall time was worth recording.

## What is left

The exchange's profile is flat: no loop has more than a twenty-fifth of the job. A cold worker still faults in a gigabyte. Near the stop line, reading the allocator's statistics takes 2% of the CPU, and 4% on workers of 256 MiB.
When a table does not fit, the cache keeps columns without regard to what they cost to decode, though an identifier saves far more for each byte than a dictionary's code.
