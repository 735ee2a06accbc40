# What the audit trail can lose

**Decision.** The coordinator syncs its copy of the trail ten times a second, in the background. No read or login waits for its event to leave the machine.

## The problem

The event of a change travels in its commit. Any other goes to a file in the coordinator's folder at once, and to the store within 5 s. That file was never synced, so a power cut lost those 5 s, as the loss of the folder does (kn9).

## Options

An event is safe from the loss of a machine only once another machine has it. So each option that loses nothing puts a write before the answer.

| Option | Cost | Verdict |
|---|---|---|
| Each answer waits for a batch in the store | A write and its sync for each lone query. On S3 that is a billed request of tens of milliseconds, and no read would end while the store is full | Not built |
| Each answer waits for a worker to hold the event | A round trip, a fourth source for a successor to reconcile, and nothing for a cluster that has no workers | Not built |
| Each answer waits for the local sync | The sync, twice for each statement. The folder's loss is not covered | Not built |
| **Sync in the background** | Up to ten syncs of the folder a second, while statements run | Chosen |

One client sent a short query for 6 s, to the development builds before and after, alternately, eight times each. The folder was on a disk, and the machine's load was 55 to 90.

| | Median of the medians, ms | Their range | Median of the p99s | The worst p99 |
|---|--:|--:|--:|--:|
| Before | 5.3 | 4.2 to 6.0 | 12.2 | 14.8 |
| After | 5.7 | 4.7 to 6.3 | 12.6 | 27.9 |

The later build was slower in six pairs of eight, so the cost may be real, and is at most about 7%. One sync of that disk took a median of 0.1 to 4 ms, and up to 10. Waiting for two could more than double such a query.

A sync could keep a file's events and lose its later renaming, and the next coordinator would then store them twice. So a batch is sent only after one more sync.

## What is left

A power cut loses about 0.1 s of reads and logins, and the loss of the folder 5 s. An outage of the store still drops what passes 64 MiB: keeping all would take unbounded room, and refusing reads would turn an outage of the trail into one of the cluster.
