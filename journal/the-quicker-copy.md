# Reading the quicker copy

**Decision.** Each node estimates how long each store would take over a read, and sends the read to the quicker of the file's two stores. A large read that falls behind moves to the other.

## The problem

Every read went to its file's home, and to the other copy only once the home was lost or stuck. [At full size](where-the-time-goes.md) the stores' speeds differed ninefold, and the scans took
what the slowest needed for its share: 20 s, where the two copies allow 5. On one machine, a store with a narrow link cost five times as much as a dead one.

## The options

A worker of a large cluster reads about 150 MB from a dozen stores, so it meets each only a few times. That rules out whatever learns slowly.

| Option | Verdict |
|---|---|
| The coordinator excludes a slow store | A store at a third of the usual speed is still worth using, and exclusion also moves writes |
| The store queues reads, and the reader asks both and takes the first that is ready | It binds latest, and would balance best. But the store must size its queue without knowing whether it or its readers are slow, and a wrong size idles a cluster with one store. Not built |
| The store answers "busy" above a backlog, as TiKV's do | A scan's first burst asks for half of the data before any store knows its rate. Not built |
| Duplicate a read that is late | The duplicate crosses the worker's own link too, which is often the limit |
| **Estimate at the reader, and move** | No change to the protocol, and nothing is sent twice but the part that had arrived |

The estimate is the bytes that this node still waits for from a store, over the rate at which that store has lately sent them. An unknown store is credited with 20 ms at the rate that
this node usually gets, so 100 ms of a real read outweigh that, and a slow link of the node's own makes all stores look alike. A read moves if that saves a third and 50 ms more, and at most twice.
So on a healthy, fast network reads stay at their homes.

## What it gains

Four stores of 0.5 Gbit/s and four workers without caches scan 3 million orders again and again, beside short reads and writes. Each fault lasts 15 s.
These are medians of three to five scans, in one run of each development build on a busy machine. No answer was wrong.

| The fourth store | Before, s | After, s |
|---|--:|--:|
| Is well | 3.6 | 2.9 |
| Is dead | 4.6 | 4.7 |
| Has a fiftieth of its link | 17.0, which is until the fault ended | 3.7 |
| Has a disk of 2 MB/s | 17.7, likewise | 3.6, and at worst 5.6 |

Healthy stores gain too, since a few files never fall evenly. **Writes still wait for a slow disk,** for the whole fault: a commit needs both copies, and only a store that is away is excluded.

[At full size](where-the-time-goes.md), on the same 50 stores, the job's scans went from 14.7 and 16.7 s to 11.5 and 13.2. Reading the job's columns alone took 6.8 s, where the slowest store's share would have taken 9.9.

**A cost:** a damaged copy is noticed only by a read that goes to it. So a test that damages both copies in different places now reads until one has been met.
