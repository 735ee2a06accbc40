# Indexing exchange data at the homes

**Decision.** Whoever holds exchange data also holds its index. A task names a stage, some partitions and a version of the log of winners.
Producers seal where each partition lies, so a reader can prove its input complete without any figures from the coordinator but a count of segments.
Pushes, gathered shards, merged files and objects in the store all have one form, the *run*, which is laid out by partition.
This replaces the index of [pushing to workers](pushing-to-workers.md). [Tasks without pieces](tasks-without-pieces.md) has the coordinator's side.

## The problem

The coordinator knew every piece, which is segments times partitions. By calculation its index was full at 4.5 to 7.5 TB.
The spool was laid out by producer, so a shuffle that outgrew the disks took one request for each piece: 160,938 for 3.5 GB.

## Proving that an input is complete

A home that serves its own index could forget a piece, and nobody would miss it. We weighed three cures on paper, and built the third.

| Option | Why or why not |
|---|---|
| Sum rows and checksums by partition | Each manifest is as long as the partitions, so the coordinator still receives producers times consumers. A wrong sum shows only at the end, and names no culprit. A split hot partition needs sums of its own |
| Seal every piece, empty ones too | An output of 16 rows in 5,000 partitions has 5,000 seals |
| **Seal the boundaries, each for the gap in front of it** | Only partitions with rows cost anything: 24 bytes. Two boundaries prove any range, empty or not. A fault names its segment, and reading goes on from the same byte of another copy |

Blocks were already bound to their segment and offset, so they are copied as they are.

The entries of the index lie in front of the data, and move to the disk with it. A worker keeps in memory about 430 bytes for each pushed run, or 110 for each part of
a merged one. Those may take 1/64 of its budget. Beyond that it counts as full, and saves and evicts as it would for a full disk.

Rows come by task, segment and partition, whichever copy gives them. Reading objects in their own order would take fewer requests. But a recomputed consumer
must be able to write the same bytes again, and so must read the same order.

## What each change gained

The machine was heavily loaded, and each figure is from one run. Trust the counts, and not the seconds.

The reconciliation on 30 million orders, with 8 workers of 256 MiB that have room for 100 MiB of copies each, and a link on which its columns need 60 s:

| | GETs | Time over that of the wire |
|---|---|---|
| Objects by producer | 160,938 | 2.65, on a quieter machine |
| Objects by partition, and eviction | 34,871 | 2.11 |
| Also one or two large fetches for each task, and saving at two thirds full instead of half | 17,830 | 2.34 |

The counts include the scan's own requests. We aimed for 8,000, and missed.

- We guessed that an object would cover neighbouring tasks, so that a small fetch would touch few objects. Larger fetches halved the requests, so they must interleave.
- We guessed that saving later would make objects larger. It hardly did: about 179 uploads against 189, of 20 MB each. Each of 289 tasks thus reads about 22 objects, which
  alone is 6,400 requests. Fewer and larger objects are the next step.
- With only 1.5 MiB of room on each worker, a shuffle of 96 MB to 512 consumers still took 71,984 GETs, against 147,830 before. An object cannot be larger than its
  home's room, so requests grow as consumers times the shuffle over the cluster's disks. They no longer grow with the producers.

**Merging on disk.** A home read one partition of 1,000 pushed runs, 6 kB from each, with the page cache emptied. The median of ten reads was 126 ms from runs of 1 MiB, and
73 ms from runs of 64 MiB. From the page cache it was about 23 ms either way, so only runs on disk are merged.

**Collectors.** Small outputs go whole to a worker that up to 32 producers share, and readers ask that worker first. On 600 workers a reader then makes 38 requests
instead of 600. That is calculated, and tested on 16 workers. It has not been timed.

## What we got wrong

- **We deleted the restorer,** since homes now save by partition. But producers still store whole segments when there is no second machine. After a mass failure,
  50 segments took 8,456 GETs. Readers again agree on one worker that downloads such an object for them all, and the test's limit of 250 holds.
- **We fixed a task's selection when it was planned.** That [lost rows under a recomputed `LIMIT`](bugs/a-recomputed-limit-lost-rows.md).
- **We told a task its holdings only once.** An object's name used to follow from its segment, so a reader could always look in the store. Now a long reader failed when
  the other workers drained one by one, though everything had been saved. It now asks the coordinator again before it gives up.
- **We streamed saves through an upload that had no failover,** so one full store of three failed queries. A save now begins again on the next store.
- **We let a copy wait for a restorer,** which could wait for the buffer that the copy held. Copies now read the store themselves.

## What is left

- Every worker is sent the whole log, about 17 bytes for each winner. In the scheduler's model of 10 TB on 2,000 workers, that is 3.9 GB. Workers could relay it.
- What a losing attempt pushed stays until its stage is discarded, unless a later attempt won and was saved.
- Workers that cannot reach each other, or have no room at all, still read stored segments piece by piece.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Words

| Word | Meaning |
|---|---|
| Segment | A run of an attempt's output, ordered by partition. An attempt writes one, or several if it outgrows its buffer |
| Extent | One partition's rows within a segment |
| Stray | A shard of one output whose second copy is not at its home |
| Holding | A worker or an object that has some shards of some winners |
| Run | Parts of any segments, merged by partition, with their index. Every copy has this form |
| Affinity | The row group that a task starts on. Tasks go to the workers that have read it before |
| Allowance | One user's share of the memory that clients may make the coordinator hold: statements, plans and unread rows |
| Orphan | A long query of an earlier coordinator, whose checkpoint a new query may still [adopt](../docs/jobs.md) |

### Who knows what

| Who | Knows |
|---|---|
| The coordinator | The log, each partition's size, and which holders have which shards of which winners. Nothing for each cell |
| A task | A stage, some partitions, a version of the log, and the holdings of its own shards. Its worker gets the plan and the log once. A long log is streamed while its stage runs. It may come from another worker, and must match the coordinator's checksum |
| A holder | Where each partition lies in what it holds, for every attempt apart. That index lives with the data, in memory or on disk |

A reader tries its own worker, the other holders, the producers and then the store, and asks each for all that it needs in a few large requests.
If no home has a cell, a heavy query's reader takes the shard's objects before its producers, since one request then stands for many.
If all of those fail, it asks the coordinator for newer holdings. The rows come in the same order whichever copy gives them.
Outputs that are too small to cut up go whole to a collector that up to 32 producers share.
Beyond 32 workers, an exchange has only as many homes and readers as its bytes pay for, and a few workers forward what all parts of a hot partition read.

Copies stay in memory while attempts do not need it, and then go to the local disk, where a home merges small runs into large ones.
The scheduler has one order for all that follows: *copy these shards
of these winners*, to a worker or to one object in the store. It gives that order when a copy is lost, a worker is leaving, a result is streaming,
the risk pays for a checkpoint, or the rest of a shuffle would not fit on a worker's disk. Saved ones stay until their room is needed. A worker then evicts
by partition: first what is read elsewhere, then what has been read, and then the last partitions of its largest stage. So most tasks read only the disk or only the store.
A full worker makes producers wait while room is being made. If none is, or there is no other machine, they write to the store themselves.
On S3, when workers cannot keep such outputs, they compact many of them into one object by partition before the readers start.

- A shared relation must come out the same byte for byte, since its readers may go by position.
- **Adopted as one moment.** A query's checkpoint has all its stages as they were at one moment, so going on from it is an ordinary loss of attempts and copies.
  A stage is adopted only if its tasks are sent exactly the same, and its inputs are adopted too. It keeps the first query's id in the spool, and its new attempts are numbered from a million for each epoch. Their threads have the adopting query's name.
