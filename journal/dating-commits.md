# Dating commits

**Decision.** A read waits for a commit to its tables that has taken its date. After 2 s it revokes the date instead, and the commit writes its metadata again with a new one.

`FOR TIMESTAMP AS OF` goes by the date in a table's metadata, which must be stored before the commit can land. A client read the time and an empty table while a commit waited for a store,
and that time later showed the commit's row.

| Option | Outcome |
|---|---|
| Record the true moment in a second commit | Not built. A crash loses it, and it doubles the writes of the root |
| Every read waits for every dated commit | Not built. One busy table would slow all others |
| A read waits for its own tables' commits, however long | Not built. A commit needs both stores and a read only one, so losing the second store would stop reads |
| A read revokes the date at once | Not built. Steady reads would keep a commit from ever landing |
| Wait, and then revoke | Chosen. The timeout doubles with each revocation, so a commit that is merely slow lands too |

The timeout decides only who waits. Whether the date holds is decided by one cell, which either the read sets or the commit does, as it is applied to the root.

## Details that mattered

- Dates are milliseconds, and `AS OF` includes its own. So a commit takes the next millisecond, and is not acknowledged before that.
- The wait comes before the snapshot, so it needs the statement's tables before binding. They are found in its text and its views' texts, and only while some commit is pending.
  A `REPEATABLE READ` snapshot may be used for any table, so it waits for all.
- Another program dates its snapshot before it sends the commit. Our catalog now moves that date up to its own.
- The first version deleted the revoked metadata before it tried again. That failed the commit when the store had only just come back. The sweeper does it now.

## What it costs

A read of a table that is being written waits for the rest of one commit.

## The second store is lost between the root's two writes

The first store then has the commit, with its date, and the second may or may not. At first, reads of its tables waited until that store was back, and all reads did once its client had left.
Under a steady load of writes that moment is easy to hit, and losing the second store alone must stop no read.

| Option | Outcome |
|---|---|
| Reads see the commit | Not built. The loss of one disk would undo rows that had been shown |
| Reads pass it over, and its date is corrected when it lands | Not built. A successor would not know that it must. And a client that left, looked and repeated its write would have it twice |
| Withdraw it on the first store alone | Not built. The second may have it, and would bring it back if the first were emptied |
| Withdraw it there, and have half of the workers remember that | Chosen |

After 2 s the coordinator writes the previous root to the first store as a later revision. Once the workers that could stand in for the second store in a check remember that revision, reads go on without the commit.
Its date can be revoked again, and it waits for the second store like any other commit. The timeout doubles with each withdrawal in a row, so commits still land on a slow store.

The price is paid after two faults. If the first store loses its disk before the second has been given the withdrawal, nodes remember a revision that neither store has. The coordinator then starts only with `--restore-revision`.
That loses no acknowledged write, and may bring the withdrawn commit back, as may any restore of a backup that was taken before the withdrawal.

Two cases still hold up reads until the second store works: the first store fails the withdrawal too, or the second refuses the copy outright, just after it took the commit's other writes.
`tests/test_commit_dates.py` cuts the link before and after the copy is stored.

The first version took a withdrawal as final. One of 60,000 simulated runs showed otherwise: a successor with a replaced first store had already taken the commit from the second, and the client would have got a plain error for a write that was saved.
So the commit is made again only once both stores have the withdrawal, and an error before that says that it may have been saved. In that case the commit keeps its date, though the old coordinator's last reads missed it.

## A withdrawal stored a row twice

A recorded run under faults found one `INSERT` stored twice. Its commit waited for the second store while the first restarted, so the withdrawal failed
as a conflict. The error said that the commit might have been saved, but kept its kind, and the session repeats a statement after any conflict.
Now no error that is in doubt is a conflict. The simulation had checked only the hint. It now counts a conflict as a write that will be repeated, and finds the old code at its third seed.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

A time shows no row that a read at that time did not see. For that, a read waits for a commit to its tables that is under way, and the first query of
a `REPEATABLE READ` transaction for any commit. If a store holds that commit up for 2 s, the read goes ahead, unless the commit is already being written to the catalog.
A restore gives the backup's history, in which a write that was then in doubt may have been saved at its first date.

An earlier version has the columns that the table had then. A time is refused if a wrong clock has dated the next version in the future. As a table is written to, versions expire that are
neither among its newest `keep_versions` (100, unless you set it) nor were current in the last `keep_seconds` (3,600, or 0 if you keep fewer than 100 versions). They go
in batches, so more may be kept. Versions that maintenance or `expire_versions` makes by rewriting files do not count, unless you keep only one. Tables that other tools created keep all, until you set `keep_versions`. The files of a dropped table or an
expired version are deleted once the queries that were reading it have ended.

Iceberg's settings hold too. Each branch counts its own versions, and keeps what its `min-snapshots-to-keep` and `max-snapshot-age-ms` ask for. The table's `history.expire.*` properties are their defaults,
except in `expire_versions`. With `gc.enabled=false` no version expires, and `expire_versions` is refused.

`rollback_to_version` is refused after `BEGIN`. It needs the rights to alter, insert and delete. The table keeps its present columns, so it is refused if they have changed in a way that the old rows may not fit.

A metadata file names at most 128 versions besides tags and branches, so a long history does not slow commits. Older ones are kept beside it. SQL and the REST catalog show them all, but a tool that reads the metadata file itself does not see them.
