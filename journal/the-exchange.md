# The exchange

*Replaced by [pushing to workers](pushing-to-workers.md). Segments, manifests and pieces remain as described here.*

**Decision.** Every attempt writes its output to the stores, as one or a few indexed objects under its own name, before
it reports success. The index goes to the coordinator, which tells each consumer exactly which byte ranges to read.
Three other entries test parts of this: [the block format](the-block-format.md), [reading from the
producer](reading-from-the-producer.md) and [merging outputs](merging-outputs.md).

## The problem

An engine that streams rows from task to task loses the query with any worker. One that writes them down first is
usually several times slower, and ours was too: the first version (6e78d19) took 20 s and 366 CPU s on the main job,
where DuckDB takes about 5 s. The question was whether writing everything down is slow in itself, or only in how it is
usually done.

## The design, and what each part avoids

| Part | Instead of | Why |
|---|---|---|
| Output counts only once a store has it | Keeping it on the worker, and recomputing what is lost | Recomputing needs deterministic tasks, and can cascade back to the scans |
| Each attempt has its own names, and the coordinator picks one | Renames or marker files | A paused attempt can wake and write at any time. Nobody reads it |
| The index travels in the report of success | A footer, or a listing | No round trip before a read. The planner sees every partition's size for free |
| All partitions in one object | An object for each | The target would make 7 million files |
| A block's checksum includes its segment and offset | A plain checksum | A sound block in the wrong place is an error too |
| Small outputs ride in the report | A second mode for short queries | They never wait for a store, and there is one path to test |
| Short of memory, a writer sends smaller segments | Spilling | The spool is already a disk |

These alternatives were reasoned about, not built.

## Where the time goes

The main job at 30 million orders, on 8 workers of 4 cores and one store, all on a quiet virtual machine of 32 AMD EPYC
cores (fec1260). One run under `perf` took 3.59 s and 97 CPU s. Samples were sorted by their call stacks; the split
between probe, aggregate and expressions is rough, because of inlining.

| Step | Share of CPU, % |
|---|---|
| Scan: zstd | 14.0 |
| Scan: decoding Parquet | 9.9 |
| Partition: hash and order the rows | 2.3 |
| Encode | 19.6 |
| Checksums, at both ends | 0.7 |
| Upload, in the worker's kernel | 2.7 |
| The store: receive and write 4.5 GB | 3.3 |
| The store: read and send 9.3 GB, half of it Parquet | 7.4 |
| The store: delete | 0.3 |
| Fetch the same 9.3 GB, in the worker's kernel | 5.9 |
| Decode | 5.9 |
| Join: build | 1.8 |
| Join: probe and gather | 10.2 |
| Expressions | 5.0 |
| Aggregate | 8.0 |
| Sort | 0.3 |
| Send to the client, and the client itself | 0.5 |
| Page faults | 0.9 |
| Everything else | 1.4 |

So the exchange is about 41%. Only about 7% of the job is the price of durability: the store's work on the spool. Any
distributed join would partition, encode and decode.

The machine had 115 core seconds in that time, so 18 were idle:

| When | Idle core s, about |
|---|---|
| The last 0.25 s: one client reads 1.1 million rows, which cannot begin until all are sorted | 8 |
| The final aggregate and the merge: 0.14 s for 1.7 CPU s of work | 3 |
| The rest: planning, the first reads, and the last tasks of the scan and of the join | 7 |

We had expected page faults to be a large part of the kernel's time. After the first run they are under 1%.

## Encoding

Encoding is the largest item. A chunk must hold several hundred rows for each of 214 partitions, which is megabytes, so
each value is written to a buffer beyond the core's own caches and read back. After this profile, numbers that fit were
staged in 32 bits. That took the writing of 20 million events from a median of 1.26 CPU s (1.15 to 1.42) to 1.11 (1.01
to 1.46), in six alternating runs of `examples/shuffle.rs` on a busy Intel machine. The rest is spread over a
dozen small loops.

**Serial numbers** were the dearest column. Each was copied whole into the chunk, read again to find the common prefix, and
a third time to pack its digits: 22 bytes a row, each time from beyond the cache. Now a string of 16 to 32 bytes that differs from its
neighbours only in digits near its end becomes one integer as it arrives (aa17a82). Any other string turns the chunk back into a list, and so do many
nulls, which cost a list nothing. A longer hash, a UUID or free text gains nothing.

| 24 million events, three runs side by side on a busy machine | Write, CPU s | Read, CPU s | Bytes a row |
|---|---|---|---|
| Before | 1.20, 1.21, 1.43 | 0.35, 0.32, 0.39 | 17.4 |
| After, with the two small changes to routing below | 0.92, 0.97, 1.04 | 0.39, 0.34, 0.45 | 17.5 |

Reading got a little slower, and a block carries an example of its strings. Writing gains several times as much.

## A third look

The profile is flat: after zstd, no function has 3%, but for copies with a dozen callers. Gains of that size are smaller than
the drift of a virtual machine from one minute to the next. So we put different builds on the workers of *one* cluster, unpinned, and compared their CPU time for each
byte received during the same runs. Two such measurements agree to about 1.5%.

| Change | Workers' CPU, busy Intel | Quiet AMD, twice | Kept |
|---|---|---|---|
| The reader leaves no spare room in its buffers, so that a join need not copy them before it holds them. With that, the router prefetches its lists, and nulls are hashed after the loop | -2.2% | | Yes |
| One unit of code generation for the five crates that touch every row | | -4.4%, -2.6% | Yes |
| Blocks of 256 rows, for a chunk of half the size | -1.6% | +1.7%, +0.2% | No |
| Blocks of 128 rows | | +2.6%, +1.2% | No |
| Scans in batches of 2,048 rows, to stay in the second-level cache | +0.2% | +2.5%, -0.1% | No |
| … and the reader's batches too | | +5.4%, +4.5% | No |
| jemalloc's thread caches for blocks of up to 256 KiB, so that a buffer is reused while warm | +0.5% | -0.7%, -1.2% | No |
| Huge pages, `thp:always` | -1.0%; the first run +21% | -1.5%, -2.5% | No |
| Huge pages made afterwards, only of memory that is all resident, which the ceiling could allow | +0.5% | | No |

Whole runs taken in turn had shown huge pages saving 7%, and we had begun to design a safe way to have them. Tasks of 48 MiB instead of 96 likewise seemed to save 5% of the time.
Alternating run by run, six times, they took 3.94 s against 3.87, and behind 10 Gbit/s 7.14 against 7.13.

**The idle cores are mostly the client's.** In a run of 3.5 s, the ends of the scan and of the join each leave 2 to 3 core seconds idle, and
the 0.5 s from the first row to the last leave 15. Meanwhile the client, libpq, slept only a few times for 1.1 million rows. Nearly half of
its time is the kernel's, much of that the 58,000 page faults for the rows that it keeps. No server can send it rows faster, only sooner.

So we cut a sort's first range into two quarters and a half. The first row of `sorted_export.sql` then came after 0.37 s and not 0.43,
but its last no sooner: 1.53 s against 1.43, medians of six that range from 1.3 to 1.9. That was not kept either.

Together, what was kept [took the job](earlier-benchmarks.md#on-one-machine) from 3.81 s to 3.40, of which up to half may be the machine's drift. Elsewhere, on a busy machine, old against new:

| | Before | After |
|---|---|---|
| The main job on workers of 256 MiB, their CPU s, medians of four and of six | 78.9, 80.6 | 80.1, 81.2 |
| TPC-H at scale 3, CPU s (DuckDB's beside it: 22.8, 22.1 and 21.2, 24.1) | 16.7, 15.6 | 14.5, 17.1 |
| Short queries alone at 3 million orders, p99 in ms | 34, 43 | 35, 32 |

Small workers gain nothing, and may lose 1%. Our guess is that their chunks were small enough for the cache already, and that their
many small blocks each pay to set up a pattern. We have not profiled it.

## What is left

A join gathers a group's keys for every pair, though the aggregate above it looks them up once for each build row. We estimate 2% there.
Decimals travel between operators in 128 bits, where most would fit 64.
