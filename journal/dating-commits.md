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

One wait has no limit. If the second store goes away between the root's write to the first store and its copy, the commit has probably landed, with its date, but may not be shown yet.
A read of its tables can then wait, make that date false, or see rows that one disk's loss would undo. It waits. Reads of every table wait already once such a commit's client has left or has been told that it is in doubt.
To end both waits, the coordinator would have to take the commit back on the first store.
