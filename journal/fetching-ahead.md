# Fetching ahead in scans

**Decision.** A scan requests footers, indexes and column chunks for many row groups at once, within a third of its memory.
Neighbouring blocks share a request, and only 12 MiB are on the wire at a time.

## The problem

On S3 a request waits 30 ms for its first byte, and a connection carries 80 MB/s. The scan made one request for each column, looked
one row group and four footers ahead, and waited for each index in turn. 4,000 small files were one task, and a count of them took 74 s.

## What was chosen, and why

| Question | Answer | Why not otherwise |
|---|---|---|
| What is the unit? | A block: one MiB of a column chunk, an index, or the file's tail | The old windows took their size from the attempt's memory, so two scans of one chunk could miss each other in a cache |
| How large is a request? | Up to 4 MiB for a heavy query, across columns and gaps of 192 KiB. 1 MiB for a short one | S3 counts requests, which matters to the first. TCP shares a busy link by connections, which matters to the second |
| How many at once? | 12 MiB for each scan, in the order of need, and at most 64 requests | With all on the wire, all end late and the core idles until then. This is about what one core decodes |
| A row group larger than memory? | Each column keeps the same fraction of itself requested, and asks again when half is used | Equal windows make the widest column wait while the narrow ones hold memory |
| Small files? | Up to 128 KiB a file is one request. The planner counts each split as at least 128 KiB of work | Rows alone made 4,000 files look like one task's work |
| Columns that no filter reads? | Fetched only once a row passes, if the latest row group had none, or if this is the first and the scan looks up a rare value | Always deferring them adds a round trip to every row group of an ordinary scan |

These were reasoned from S3's figures, and only the whole was measured. No other sizes were tried.

## Measurements

SeaweedFS behind a proxy with S3's latency, the store's link capped at 7 Gbit/s, and empty caches. The scan reads the main job's
columns at 30 million orders, which the link can carry in 5.53 s. Two runs each, on a quiet machine of 32 cores.

| Workers | Seconds | GETs | From the store |
|---|---|---|---|
| 8 of 4 cores, at 1.5 Gbit/s | 6.08, 5.85 | 1,889, 1,876 | 4.99 GB |
| 96 of 1 core, at 0.125 Gbit/s | 7.97, 7.84 | 2,401, 2,454 | 5.6 GB |

On 96 workers a sixth more bytes move than the columns hold. Footers explain a little of it. We suspect hedged requests and duplicate
attempts on the slow links, and have not checked. Plain TCP gets about 87% of those links.

4,000 files of 12 KB, on four workers of one core and a busy machine: a count takes 2.2 s and a sum 2.0 s, in about 4,170 GETs.
They took 74 and 115 s. A thousand files, whose footers the coordinator reads, take 1.0 s.

## What went wrong

The first version dropped a column's requested blocks whenever its decoder stepped back. The library's decoder does that at every page,
to read a header twice, so parts of a file were fetched again and again. A test that counts fetched bytes found it.

## What is left

- A worker reads a file's footer even when the coordinator has just done so. That is one more round trip for a cold short query.
- A page index saves decoding, but the whole chunk is still fetched.
