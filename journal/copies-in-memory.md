# Copies in memory

**Decision.** A worker's copies of exchange data stay in its memory while attempts do not need it. That memory is a write-back cache of the disk:
each copy reserves its place in a file at once, and is written there only if it has to give way.

## The problem

Every copy went to a file, and the kernel's page cache kept it in spare memory. That cost a page allocation and a copy on the way in, and another copy
on the way out, for each of an output's two copies.

## What it gains

The main job on 3 million orders, with warm caches, on four workers of 2 cores and 2 GiB. The machine was busy. The figures are the CPU seconds of the threads that
move bytes, in four runs each. The whole job took 6.4 to 8.6.

| | CPU s |
|---|---|
| On disk (`--copy-memory-limit 0`; the disk was a tmpfs) | 0.58, 0.67, 0.68, 0.68 |
| In memory | 0.29, 0.29, 0.30, 0.27 |

A worker's first query gained nothing that we could measure, probably because it pays for fresh pages either way.

## The options

These were reasoned out, and only the chosen ones were built.

| Question | Answer | Why not otherwise |
|---|---|---|
| Is memory room in addition to the disk's? | No | A worker whose disk was at its limit could not give the memory back. An attempt would then fail for another query's copies. The price is that a small `--spill-limit` also limits copies in memory |
| What is their limit? | Five eighths of the usable memory, less what running attempts have reserved | A fixed share would take from every grant. What is not granted is nothing whenever all slots are busy, though a scan reserves a fraction of its grant |
| Who writes them out? | A thread of their own | The watchdog must go on when a disk hangs |
| What if the disk is full, hangs or is too slow? | Copies are dropped unwritten, and their readers turn to the other copy | The I/O threads never wait for memory, so waiting for the disk could break the ceiling. Copies can be made again |
| Do readers share a copy's memory? | Only if they read most of it | Decoded rows may point into their block. A join's build side could then pin a whole segment for a few rows |

## What is left

A producer's own copy is seldom read, so it should go to the disk before a home's. Today the oldest goes first.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

**Exchange data.** A worker keeps its copies in the memory that its tasks do not need, and writes them to `--dir` when they need it.
`copy_memory_bytes` in `system.workers` shows how much is in memory, and `--copy-memory-limit` bounds it. In memory or on disk,
copies go to the store only if the rest of their shuffle would not fit in seven eighths of `--spill-limit`. Saved ones stay until a copy or a spill needs their room.
A spill that needs the room of unsaved copies waits until they have been saved.
