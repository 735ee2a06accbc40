# The exchange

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

## What is left

Encoding is the largest item. A chunk must hold several hundred rows for each of 214 partitions, which is megabytes, so
each value is written to a buffer beyond the core's own caches and read back. After this profile, numbers that fit were
staged in 32 bits. That took the writing of 20 million events from a median of 1.26 CPU s (1.15 to 1.42) to 1.11 (1.01
to 1.46), in six alternating runs of `examples/shuffle.rs` on a busy Intel machine. The rest is spread over a
dozen small loops. Strings are still staged whole, and are what we would try next.
