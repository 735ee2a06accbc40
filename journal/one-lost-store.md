# One lost store of several

## The problem

Every table file had two copies, but the second served only to refill a lost disk. An outside review of a7173281 showed three needless stops:

| Fault, with one store of several | Before | Now |
|---|---|---|
| It is down, and a table is scanned | No answer after 45 s | The answer. A refused connection costs nothing, and a silent store about 2.5 s, once for each node |
| One bit is flipped in each of its files | XX001 | The answer, and the copies are repaired |
| It is down, and holds a part of a result | 124 s of standstill | 22 s, and the time to compute that part |
| It is down, holds no root, and rows are inserted | 58030 after 2 minutes | 2.0 s for the first `INSERT`, and no wait for later ones |

The new figures are from the logs of `tests/test_lost_store.py` and `tests/test_spool_faults.py`, with debug builds on a busy machine.
Only the chosen designs were built. The others were rejected by argument.

## One rule of placement

An object has three places: its home and the next two stores. It is written to the first of them that answer, two for a table's file and one for the spool.
With all stores present that is where files already were, so nothing is migrated. The spool had this rule alone, in code of its own. Both now go through `storage/src/failover.rs`.

| Option | Why not |
|---|---|
| Write one copy, and the second later | An acknowledged write would rest on one disk |
| Record each file's stores in its manifest | Iceberg has no field for it, other tools' commits would lack it, and moving a file would take a commit |
| Any store may stand in, not only the third | Finding that a file is absent, and deleting it, would take a request to every store |
| Leave the stand-in where it is | Each read of such a file would miss first, for good, and two stores that are not neighbours would share files for good |

A healthy read sends the same one request as before. What a healthy cluster of three or more stores does pay: a deletion, and the lookup of a file that
does not exist, go to three stores instead of two. With two or more, a file's tail, up to about 128 KiB, gets one more CRC when it is fetched. Neither was timed.

## Why a returning store needs a fence

Our own files have unique names, so an old copy is never a wrong one. But another tool may delete `day-1.parquet` and write a new one while a store is away.
That store then returns with a sound file of the right name and the wrong rows. It cannot know: a paused process does not notice its pause. Nor can a worker that was idle.

So the coordinator decides. It *excludes* a store by recording the absence in the other stores' marks, and tells each worker before that worker's next task.
A timeout decides only when that happens. Excluding a healthy store costs some copying, and nothing else.

The record holds the sequence that the absent store's mark had reached. Without it, the store would look like one with an old disk. If a neighbour then lost its disk,
the cluster would refuse to start, though every file still had a copy.

Old and empty disks catch up through a restart of the coordinator. That would have been the smallest design here too, but then a pause of three seconds
would fail every statement in flight, where before it only delayed them. Catching up while serving has one race: a copy can land after the sweeper has deleted its source.
Only the coordinator deletes, so a lock in its memory is enough, held for 16 copies at a time.

## Which copy a takeover believes

At first a takeover treated an absent store like one with an old disk. A tester lost data in three ways with that, all with other tools' files, whose names can be used again.

| What happened | Rule now |
|---|---|
| An absent store had the later file, and its neighbour's old disk the earlier. Both were behind, so neither replaced the other | Stores rank as current, absent or gone back, and the freshest is the source |
| After a mere outage, a neighbour's damaged copy replaced the absent store's sound one | That copy is replaced only if the third place has a stand-in, or has gone back itself. Every write that it missed left one |
| An old disk kept its stand-ins of earlier files, and a later refill preferred them | They go before its mark is raised, and a refill prefers the other holder |
| Files that were deleted during an absence were copied to a neighbour's empty disk | They are checked against their table first. A file that was uploaded but not yet committed looks the same, so it goes too, and its commit is refused |

## Requests that outlive an absence

Once, after three cut-offs under load, some file did not end with exactly two copies. The test did not say which, so its cause is not proved. Reading the code gave three ways:

1. A write or a deletion that was given up still reaches the store after it has caught up. The kernel goes on sending what a closed socket holds.
2. The sweeper deletes unlisted metadata in batches. If a store was lost meanwhile, it dropped the batch's other requests halfway, and never tried again.
3. A worker reaches the store later than the coordinator does, and still writes to the third place. A repair, or its own first request, then gives the store its copy. The commit looks only at the two holders, so the stand-in stays.

The third was staged, and gave the same failure. The first was the original guess, but holding back closed connections until after the catch-up left no odd file in 15 rounds.

The sweeper now repeats a failed batch. For the rest, `anti_entropy.rs` compares the listings at doubling intervals after a readmission, and hourly.
Resetting abandoned connections would stop the kernel, but not a store that was paused with the request in hand. A fence in each request would not work on S3, nor for the third way.
The price is a listing of each table on each store, twelve times in the hour after a readmission and once an hour otherwise. It was not timed.
A late write of a file that has been deleted is given a second copy like any other, since a listing cannot tell it from a new file.

## Repair

Checksums are verified above the storage layer, so readers now pass their check down, and storage tries each copy until one passes.
A worker names the file in its next heartbeat, and the coordinator repairs it. Workers could have repaired a damaged copy by a conditional write, but not a missing one:
only the coordinator can tell a lost copy from one that is being deleted. The source is verified in the same read that is copied, since a failing disk need not give the same bytes twice.

Another tool's Parquet has at most CRCs of its pages, which prove nothing about headers or the footer, so it is never used to overwrite a copy.
A scan goes on from the other copy after a page fails its CRC, or if it has taken nothing from the row group yet. After any other error in mid-group, the rows that it has passed on may be wrong, and the query fails.

## A result on a lost store

The two minutes were there because new rows might contradict those that the client had, and the old output was forgotten as soon as it was withdrawn.
Now it is set aside instead. On a contradiction, the scheduler withdraws the new output, reinstates the old ones, and the query waits as it used to.
The alternative was to give up early only where the plan proves that a second run is the same. That rules out every partial aggregate, although most come out the same in practice.

## Wrong guesses

- That going back ends the recomputation. Attempts that were already running reported later, contradicted again, and failed the query.
  The simulation showed it at seed 218, once it no longer excused XX001 after a lost store. In 3,000 seeds it now has 27 contradicted results and about 600 outputs reinstated for a contradicted input.
- That the task which waits for an absent store is harmless. It held the root during its wait, which pinned a dropped table, so its files stayed.
- That only deletions race with a copy. The sweeper also aborts uploads in the folders of finished writes, and once took the repair of a large file for one. It now takes the same lock.
- That listing a table's live files cannot hang. It left reads of manifest lists unpolled while it read a manifest. The limiter's lock is fair, so it can be handed to such a read,
  and then every read of that store waits for good. Two of 35 readmissions under load stood still for over four minutes, with all commits, and the logs fit this.
  The lists are now read in groups, and the limiter queues only requests that must wait. None of 42 has hung since.
- That a smaller worker would make a partly sent `DISTINCT` come out differently. It gave the same rows. The cluster test changes a file behind the cluster's back instead.

## Not done

A coordinator still starts only with every store. The names that were written during an absence are kept in memory, and the takeover reads every mark as a witness.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Faults of stores

| What happens | Queries in flight | If it does not pass |
|---|---|---|
| **A store** restarts, pauses or fails requests | They wait, even in the middle of a result | 58030 after 2 minutes |
| … throttles (`503 SlowDown`, 429) | They slow down: each node sends fewer requests at once, and recovers gradually. No attempt fails | 58030 if one request is refused for 10 minutes |
| … is slow to answer a read | On our own stores it goes to the file's other copy, if that is quicker. On others it is hedged: at most 7% of a heavy query's reads are, and 80% of a short one's | |
| … is one of several, and is lost | After about 2.5 s they go on [without it](../docs/failures.md#one-store-of-several), and workers stay `active`. What was spooled there is computed again after 20 s. If the new rows contradict those that the client has, the query waits for the store after all, and holds no slot meanwhile | 58030 after 2 minutes for what must wait, naming the store |
| … is the second, and takes no writes | Commits wait, and reads go on. A commit that had just reached the first store is withdrawn after 2 s, and made again when the second is back, ahead of any later one. If that fails, its error says that it may have been saved. If the first loses its disk before that, the cluster starts only as from [a backup](../docs/backups.md), with every acknowledged write | 58030 after 2 minutes |
| … is one of several of ours, and its disk hangs | As when it is lost, once it has done none of a node's reads, or none of its writes, for 10 s | 58030 for what must wait |
| … is away, and a stranger listens at its address | The same: they wait | 58030 after 2 minutes |
| … has damaged, cut short or lost spooled data | The reader notices, and the data is computed again. If the client has rows, that is with the same memory and the same draws of `random()`. On a smaller worker they may come in another order, and the client then gets those that it lacks | XX001, never fewer rows: after the fourth time, or if the client already has rows that the new data might contradict |
| … fills up, or a query passes `--spool-limit` | The spool moves to the next store. A query that cannot do without the space fails, and its data is deleted | 53100 |
| … is wholly full | Writes fail. Tables can still be read, dropped and expired, and a coordinator can start | 53100 |
| … has a damaged root | With several stores, the other copy replaces it. For the first store's, the coordinator restarts itself. If no copy is whole, or a store's mark is damaged, the cluster stops until that store is restored or, if it is one of several, emptied | 57P01, or XX001 naming the file |
| … has a damaged table file | With several stores they read the other copy, and the damaged one is [repaired](../docs/failures.md#one-store-of-several) | XX001, naming the file, if no copy of the part that they read is sound, [as far as it can be checked](../docs/tables.md#damage) |
| … is one of several, and comes back empty or with an older disk | If it is empty and not one of the first two, they go on. Otherwise they fail with 57P01. The coordinator restarts itself, and serves again once the store has [caught up](../docs/backups.md#replacing-a-disk) | |
| … does so and is the only one, or its neighbour does too | They fail, and the coordinator exits with an explanation | It will not start while any node remembers a commit that the stores lack, unless told to [restore a backup](../docs/backups.md) |
| … restarts, like every other that holds the root, while most workers are lost | They [wait for those workers](../docs/backups.md#when-the-coordinator-waits), or for `crossdock recover` | 58030 after 2 minutes |
| … goes back to before a write's files, with no commit since | They are copied again from its neighbour. Without one that has them, that write fails with 58030, and changes nothing | |
| … comes back at another address | The coordinator waits for [`crossdock recover --moved`](../docs/backups.md#moving-a-store) | |
| … is added, removed or moved in the list | The coordinator will not start | |

### Copies and catching up

A file's path picks its home among the stores. The file is kept on the first two stores that are present among its home and the next two in the list.
With four stores, a file whose home is the third is on the third and the fourth. If it is written while the fourth is away, it is on the third and the first.

A store whose disk is dead counts as away, and so does a read-only one for writes. So does one that keeps taking five times as long over a write as the first two, until it is quick again.

A coordinator starts, and a standby takes over, only with all the stores. If one is gone for good, start it again with an empty folder.

**A store that returns with its own disk** catches up while statements go on. It first loses the files that were deleted or replaced in its absence,
and only then is it used again. It is then given the files that it missed, and the copies that stood in for them are deleted. `/ready` says 503 until it has them all,
because the files that it shares with a neighbour have one copy in reach. An empty disk is first refilled from its neighbours, and answers for nothing meanwhile. An old one catches up through [a restart of the coordinator](../docs/backups.md#replacing-a-disk).

A request that was given up can still reach the store after that. So with three stores or more, the coordinator compares their listings after 1 s, 2 s, 4 s and so on,
and at least once an hour. It gives a file with one copy its second, and deletes a third.

**A copy that a read finds damaged, unreadable or missing** is passed over, and is replaced by the coordinator within seconds if another copy passes every one of its [checksums](../docs/tables.md#damage).
On our own stores that holds whoever wrote the file, and whoever reads it. A third copy is deleted only after the other two have been read and found sound. Nothing looks for damage in copies that nobody reads.

**A copy that cannot be made**, because a store is full or the only other copy is damaged, does not keep a coordinator from starting.
`/ready` says 503 and the log names the file, until the copy has been made or the table dropped.
