# New and slow disks

**Decision.** A store that holds no root is [excluded](one-lost-store.md) if it comes back empty or its disk is slow, as if it were away. An empty one is refilled while the cluster serves.

## The problem

An empty disk restarted the coordinator, which copied everything before its first answer: by calculation 2.5 hours for 90 TB on 16 stores.
A slow disk held up every commit, since each raises every store's mark, and a store was given up only after 10 s over one.

## A new disk

A refill turns a new disk into one that was merely absent. The coordinator copies the store's files to it while it is excluded, and then gives its mark the sequence that the old disk had reached.
The usual readmission does the rest, so no new argument is needed for what was written or deleted meanwhile.

- **Another disk's answer is an outage to readers and writers,** who then use the other places at once. Only the coordinator accepts the new disk, and tells the workers.
- **Only a disk with no mark and no reusable name counts as new.** Any other may hold an earlier file of a name, or its last sound copy, and a takeover judges those.
- **The mark says that it is being refilled,** so a successor goes on in the background too. It first deletes the reusable names there, since it cannot know which were written again.

Copies still pass through the coordinator, 16 at a time. Copying from store to store would be faster with many stores, and was not built.
The first two stores cannot be excluded. Their new disks, any old disk, and an empty one that a starting coordinator finds still stop the cluster.

## A slow disk

| Option | Verdict |
|---|---|
| A shorter timeout | Marks that take a second each never reach it, and a cluster that is slow as a whole would lose a store |
| Compare with the median store | It needs most answers first. Every commit waits for the first two stores anyway, so they are the measure |
| **Add up the time beyond five times theirs, until the store is prompt again** | It is excluded at 2.5 s, as a silent one is. It returns after one prompt write |

Reads and writes are added up apart. With one sum that only a write clears, a read-only cluster would in the end exclude a healthy store.

## What it gains

Four stores of 0.5 Gbit/s hold about 370 MB each, under scans, short reads and writes. The slow disk moves 2 MB/s and syncs in 0.3 s, for 20 s.
These are from one run of each development build, on three busy cores. No answer was wrong, and no write was lost.

| The fourth store | Before | After |
|---|--:|--:|
| Has a new disk: the longest stop of short reads, and their errors | 10.4 s, 328 | 0.23 s, 0 |
| … of writes | 11.3 s, 327 | 1.6 s, 0 |
| … until the cluster is ready | 11 s | 26 s |
| Has a slow disk: writes in 20 s, and their longest stop | 2, 11.6 s | 54, 4.9 s |
| … a scan | 6.0 s | 4.3 s |
| Is dead: writes in 20 s, and their longest stop | 81, 2.3 s | 57, 2.7 s |

The last row's code has not changed, so it shows the noise. The refill takes longer than the stop did, since it shares the links with the scans.

One run of a release build on four cores, at a load of 86 to 135, gave these for faults of 20 s. No answer was wrong, and no statement failed.

| The fourth store | A scan's median, s | … over the dead one's | Longest stop of short reads, s | … of writes, s |
|---|--:|--:|--:|--:|
| Is well | 2.72 | | 0.33 | 0.19 |
| Is dead | 3.34 | | 0.44 | 2.2 |
| Has a fiftieth of its link | 3.37 | 1.01 | 0.15 | 0.82 |
| Has a slow disk | 3.38 | 1.01 | 0.08 | 7.4 |
| Has a new disk, and is ready after 37 s | 3.46 | 1.03 | 0.11 | 0.63 |

The goals were 1.5 for the scans, and 1 s without an error for reads beside a new disk. Three links for the bytes of four account for the dead store's 1.23 times the well one's.
A slow disk still stops writes three times as long as a dead one. We did not trace why.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

With several stores, each table file is kept on [two of three neighbouring stores](../docs/failures.md#one-store-of-several), and the catalog's root on the first two.
Reads and writes go on while another store is away or its disk is slow. If it returns with its own disk or an empty one, it catches up without a restart, and `/ready` says 503 until it has.
Leave room on the next two stores for the files that it misses.

To replace a
disk, stop its store, and start it with an empty folder. **Wait for `/ready` to say 200 before the next:** two neighbours have files in common.
If it is one of the first two stores, or its disk is old, the coordinator restarts itself, and serves again only once that store has caught up. So it is if the coordinator was down meanwhile.
After a restart of any store or of the coordinator, `/ready` says 503 until the stores have been compared and the missing copies made.
The first start of a cluster that an earlier version wrote makes the second copies, and takes that much longer. Each store needs room for its neighbour's files.
If they do not fit, that start fails and leaves the catalog as it was, so the earlier version can be started again.
After a restore, or once a store's folder has been copied or moved, the coordinator compares all stores' files, and makes the copies that are missing.

A single store has nowhere to catch up from, and neither have stores that all go back together. So the coordinator, its standbys and
every worker remember the latest commit, and the coordinator refuses to run while any of them remembers one that the stores lack.
If that is an accident, give the stores their latest disks.
