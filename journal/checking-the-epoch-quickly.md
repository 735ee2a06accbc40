# Checking the epoch quickly

**Decision.** Checks of the epoch overlap, ask only whether the root has changed, and run beside a plain query. A root that would pass
256 KiB is stored as its differences from an immutable base.

## The problem

On S3 with a median of 30 ms, a read of one row took 95 ms with 18 tables and 452 ms with 9,450. A statement waited for the read of
the root that was under way, then for its own, and only then ran. Each read also downloaded the whole catalog.

## The check

| Option | Verdict |
|---|---|
| Trust a lease for some time | Not built. A suspended machine's clock stands still |
| Ask the workers instead of the store | Not built. On a bucket a successor does not fence them, and making it do so would make failovers wait |
| A second, small object that holds the epoch | Not built. A takeover would be two writes, and a store that went back between them would not show it |
| A conditional GET of the root | Chosen. The compare-and-swap trusts the same tag |
| Several checks at once | Chosen, up to eight. Whichever ends first answers all who asked before it began, so traffic cuts S3's tail. A lone caller asks again after 40 ms |
| Run the query beside the check | Chosen, for a query that changes nothing and fixes no snapshot for later ones |

A caller first waits 1 ms to share the next check, so a near store is sent no more requests than before. At first checks also overlapped while the
first store was away. That only piled up requests, so they now stop doing so after 400 ms.

The gate is in the session, and not at the rows, because the names of a result's columns and a binder's error are answers too. A query that has run beside
a failed check could still tell a dropped user something through `system.queries`. So errors' messages are hidden there while the epoch is in doubt, and no query
starts early once a check has taken a second. What is left is the state and the counts of the queries that began in that second.

Inferring the types of parameters tells the client nothing unless it fails. So a `Bind` leaves the check to the query that it starts, and waits for one itself only if it does not get that far. With a check of 200 ms, a query of 140 ms now takes 207 ms and not 351.
A client that asks for a statement's description still waits first, since that is an answer.

## The base

| Option | Verdict |
|---|---|
| A tree of immutable objects | Not built. Every commit would be two writes in a row |
| Objects among the tables' files | Not built. They could lie on a store that is away, and catching up needs the root first |
| One base beside each copy of the root, and the changes in the root | Chosen. A small catalog is stored as before, and a commit is still one write |

In memory, roots share each schema's entries until it changes. With 6,000 tables in ten schemas, replacing a view took 18.5 ms of the coordinator's CPU at 272f9ed1, and 13.8 ms
in a later build with this change.

The commit that fills the root writes the whole base. Users, workers and the sweeper's list stay in the root. Creating 10,000 tables
left 1 MB of that list there, because the sweeper looked at one folder at a time.

At first nothing read a base again. A review flipped a bit in one, committed twenty writes and replaced the other store's disk, which left no sound catalog.
The coordinator now reads each base on a store of ours at 1 MiB a second, and writes a damaged one again from its memory.

## What it gained

These are single runs with 16 clients on a busy machine. The changes were not measured one by one.

| Tables | Median read, ms | Inserts a second, into 16 tables | Root, MB |
|---|---|---|---|
| 18 | 33 | 19 | 0.01 |
| 10,000 | 37 | 13 | 1.2 |
| 30,000 | 33 | 11 | 0.5 |

Sweeping 16 folders at once did not keep the root small while 260 tables were created each second. Every change still copies the catalog in memory, so the last 20,000 tables took 336 s.

## The simulation

Each seed now also runs with overlapping checks. Of 12,000 seeds in six variants, one run failed, in a variant without them: seed 3289 with withdrawals.
There both stores go back to before a withdrawal. The second is given it again and is then emptied, and the operator runs `recover`, so the withdrawn write shows. No node is left that knows of the
withdrawal, so no protocol could do better. The checker excused that after a restore. It now does so after `recover` too, but only for the writes that the accepted disks show. No acknowledged write is lost.
