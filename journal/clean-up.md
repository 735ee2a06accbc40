# Clean-up

*Now that [most outputs stay on workers](pushing-to-workers.md), the chore is gone and the sweeper alone deletes from the spool.*

**Decision.** Spooled data is deleted twice over. A chore deletes it promptly, and may be lost. A sweeper lists the spool
every second, and deletes whatever belongs to no live query. Nobody keeps a record of what was written.

## The problem

After a cancel, tasks must stop within 5 s and their data must be gone within 60 s. The hard part is not the data that we
know of. A paused worker may write a minute after its query was cleaned up, and a coordinator that crashed deletes nothing:
Trino still had 9.7 GB of spool a minute after we killed its coordinator.

| Option | Verdict |
|---|---|
| Delete once, when the query ends | Not enough. It misses late writes, failed deletions and crashes |
| Let objects expire with age | Not built. An age short enough for the promise deletes the inputs of a long query |
| Record each object before it is written | Not built. It costs a durable write for each, and the record can itself be late |
| Let the store refuse writes of dead queries | Not built. Only our own store could, and it would have to learn what a query is |
| Sweep alone | Enough for the promise. But a running query would hold all its stages' data until its end |
| **Chores and a sweeper** | Chosen. Chores can then be simple: a bounded queue, and no retries of their own |

## Why the sweeper is safe

It lists first, then confirms its epoch, then asks which queries are live. A query is admitted before any of its tasks
starts, so whatever was listed belongs to a query that is either live now or over for good. A later epoch's folders are never
touched. Age plays no part, so no clock can be wrong.

A stage is deleted when all its readers have winners, since no retry can then need it. A result is deleted as the client
reads it. A short query that spooled nothing sends no request at all. Spill files are unlinked when they are opened, so they
go with their attempt however it ends.

## How long it takes

Five heavy queries at 30 million orders on 8 workers, each cancelled twice and abandoned once at a random moment. An outside
observer watched the workers' CPU and the nodes' folders. It looks every 0.5 s, so these are upper bounds. The machine was
busy, at load averages of 70 to 190.

| Run of 15 cancels | Workers idle, worst | Data gone, usually | Data gone, worst |
|---|---|---|---|
| 1 | within the first 0.5 s | 0.51 s | 1.02 s |
| 2 | 0.51 s, once | 0.51 s | 0.53 s |
| 3 | within the first 0.5 s | 0.51 s | 1.02 s |

The promises are 5 s and 60 s, and the aims were 1 s and 5 s. Trino took up to 7.8 s to stop and 8.6 s to delete.

## The long query

A sweeper that went by age, a lease that was not renewed or a budget that only ever filled would pass every short test.
`tests/long_query.py` runs one query of 17 stages for 40 minutes. Its last join reads rows that were spooled at its start. A
worker is killed and wiped about every 4 s, and litter is dropped in the spool to show that the sweeper is at work. The
million rows are checked against plain arithmetic.

| Run | Outcome |
|---|---|
| 1 | Exact, after 494 kills. But it ended after 34.6 minutes, so it was made larger |
| 2 | **Failed** within three minutes with 58000: [an innocent task was convicted](stragglers-and-poison-tasks.md#tasks-that-kill-their-workers) |
| 3, with that mended | Exact after 41.3 minutes and 7,538 CPU seconds. It saw 587 kills, all but one of a worker at work, and took 6,868 attempts for 5,788 tasks. The sweeper kept taking the litter, which was dropped 587 times |

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

A change, or a `COMMIT`, can be stopped until the store is asked to commit it. From then on it is seen through.
Only a commit to [another catalog](../docs/lake.md) can be given up later, and its 57014 then says that the change may have been saved.

A write that could be [resumed](../docs/jobs.md#resuming-a-query) stops at once, but its cancel is acknowledged only when the catalog has recorded it. If the stores take over a second,
most of the workers record it instead, and tell the next coordinator when they register. If neither can, the cancel ends in 58030 or 57P01, which says that it is not saved.
The cancel of a long read waits up to 2 s for the stores to delete its saved progress. If they are away, its user may still be able to resume it.

1. The coordinator tells each worker to stop the query's attempts, which check between batches, and inside long calls such as a regular expression's.
   A worker that misses the message stops when its lease lapses, 3 s after its last answered heartbeat.
2. Spill files have no name, so they vanish with their attempt. Workers drop their copies when they are told, or 45 s after their lease lapses.
3. Every second (every 30 s once no statement has begun for that long) a sweeper deletes whatever belongs to no live query, including what a stalled attempt writes late.

A process that is killed in the middle of a write leaves a multipart upload open. The coordinator aborts it when that write ends, or
when it next starts, also in an export's bucket or another catalog's table. On S3 this needs the rights `s3:ListBucketMultipartUploads` and `s3:AbortMultipartUpload`.

The spool is synced too. Workers' copies are not, and go with their process.
