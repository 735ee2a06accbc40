# Encoded batches

Operators pass a `Batch` of our own instead of Arrow's `RecordBatch`. It has a selection, and its columns are flat, constant, narrow, templated or
dictionary-encoded.

## The problem

A one-thread prototype of the main job, with only fast paths, gave the same answer for 38% of the CPU of the engine's same steps. Decoding Parquet took
14.2 CPU s against its 6.1, and expressions 10.3 against 0.3. The profile showed why. The scan widened every decimal to 16 bytes and spelled out every
dictionary as 16-byte views. Each later step moved those bytes, and compared strings of 18 bytes that hold 64 bits of information.

## The design

| Choice | Alternative, and why not |
|---|---|
| An encoding is no part of a type, and may change with each batch | Arrow's `Decimal64` and `Dictionary` are types. The planner would have to choose them before it has seen a file, and a Parquet column may turn from dictionary to plain pages midway |
| Narrow integers have 32 or 64 bits, and bounds | With four widths a binary kernel has 64 forms instead of 8. This was not built |
| Bounds hold under nulls too | With zero under a null, timestamps would need 51 bits instead of about 40. With junk there, every kernel would have to mask |
| A narrow kernel gives up if the bounds allow overflow, and the flat one runs | A second set of checked kernels would repeat the rules for errors |
| Strings of 13 to 32 bytes that differ only in up to 16 digits are integers under a template | Parsing them only in the exchange, as before, spells them again for the join. Free text is ruled out by its page's size, before any string is read |
| A whole expression of one dictionary column runs on the entries that rows use | Running it on all entries is simpler, but an unused one could raise an error. A condition remembers its verdicts for the row group's later batches |
| Dictionaries of numbers are looked up in the scan | A number is no larger than its code |

A column's encoding and bounds do not depend on whether its page was cached, since a recomputed task must write the same blocks.

## What each change gains

All figures are the workers' CPU on four cores, the least of three to seven alternating runs, with equal answers. The main job had 3 million orders.
The machine was overloaded, so a difference under 5% means little, and caches were colder than they would be.

| Change | By itself |
|---|---|
| The encoded scan and narrow expressions, while the exchange, joins and aggregates still flattened | The main job **lost** 4%. TPC-H was level: q12 gained 23%, q6 and q7 15%, and q8 lost 12% |
| Reading a dictionary in order before looking codes up in it | Lookups fell from 4.2 to 2.5 ns an event. Decompression evicts the dictionary between batches |
| Keeping an attempt's freed buffers of 16 to 256 KiB, up to 1 MiB in all | 3% of the main job (4.08 to 3.95 s), and 4% of TPC-H (5.76 to 5.53 s). The allocator's share of the job's profile fell from 4.6% to 3.5% |
| Picking a few fixed-width values out of a page without calling `memmove` for each | `memmove` fell from 8% of TPC-H's profile to 3%, and the loop that replaces it takes about 2% |

With the exchange, joins and aggregates working on these encodings too:

| | ec257590, s | Now, s | Ratio |
|---|--:|--:|--:|
| The main job | 5.71 | 3.95 | 0.69 |
| The same with free text (three words and a number) in place of its serial numbers | 9.34 | 8.13 | 0.87 |
| TPC-H, 12 million line items | 7.21 | 5.53 | 0.77 |

TPC-H's queries range from 0.45 (q1) to 1.05 (q16). Expression kernels are now about 1.3% of the main job's profile, and were 7.5%.
With free text, the largest costs are zstd and the exchange's compression of the strings.

## What did not pay

- **jemalloc's own thread cache.** I meant to reuse buffers by raising `tcache_max`, and nothing changed. Version 5.4 silently clips it to 32 KiB.
- **Parsing identifiers on arrays of 16 bytes,** in the hope that the compiler would use vectors. Three forms took 4.7 to 14 ns an event, where plain `u128`
  took 3.7. One was not inlined, one kept its accumulator on the stack, and the third was the slowest. Commit 9410fb1c has that one. In a loop by itself, SSE
  intrinsics took 1.1 ns against 2.2, which is under 1% of the job, and not worth a second version.
- **Unpacking indices with AVX2** is kept, but showed no gain that could be told from the noise: two thirds of its samples wait for the page's bytes.
  Prefetching those changed nothing either.

## Not built

Threads do not share a task's row groups. To keep the output reproducible, a helper thread would have to hold a decoded row group (16 MB of the main job's
events) until its turn, under the attempt's arena, priority and CPU account. It could take over only the scan, which is about a quarter of the job, and only while
a core is idle, which was 9% of the time. Smaller last tasks would reach the same cores more simply.

UUIDs as text have 32 digits, and so no template.

## Tests

`crossdock_batch::testing::Scrambler` gives rows a random encoding, with loose bounds, junk under nulls, unused entries and unselected rows. Random expressions and
functions must agree with their flat forms, and the operators' tests and the SQL logic tests scramble every input.
