# One root document fences every commit

**Decision.** The epoch, the users, the views and every table's pointer live in one small object, changed only by
compare-and-swap. Taking over is such a swap too.

## The problem

A coordinator can be paused for any length of time, at any instruction, and wake after its successor has started. It must
then commit nothing and delete nothing. The store offers one tool: a conditional write of one object.

## The options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| An epoch object, and a pointer object for each table | Checking the epoch and moving the pointer are two requests. A pause between them commits after the takeover |
| The same, and the successor rewrites every pointer | It closes that gap, but not for tables that do not exist yet, and a takeover costs a write for each table |
| A log of numbered objects, each created only if absent | Correct, and commits stay small. But it needs checkpoints and their clean-up, and deleting an old entry lets a sleeper write it again |
| One root document | Chosen |

The price is that each commit rewrites the whole root, about 200 bytes for each table, and that writes of it take turns, though
[one write carries many commits](transactions.md). That suits thousands of tables, and would not suit a hundred times as many.

## Answers that get lost

A swap whose answer is lost may have landed, or may land later. Each root names the commit that wrote it, so reading it back
tells. If the store stays away, the client is told that the change may have been saved. The same happens without any fault
when a client hangs up, since that drops the commit's future; a test drops it at every point where it waits.

That test missed what such a commit does to the next one, which builds on the table as memory has it and then finds it
changed. [The check of the promises](checking-the-promises.md) met that once. So after a commit to a table whose outcome was not heard,
the next begins with an empty one, which either finds the first or shuts it out.

## What may be deleted

The first idea was to list a table's folder and delete what its metadata does not name. That lists 700,000 files to find
one stray, and would delete what PyIceberg has written but not yet committed.

Instead each write has a folder, noted in the root as open before anything is put there. The commit changes the note to
committed in the same swap that moves the table's pointer. A failed write's note, or every open one at a takeover, becomes
abandoned, again by a swap, and a commit needs an open note. So a write cannot both commit and be swept, and whatever any
stored root calls waste stays waste. That is why even a replaced coordinator's sweeper is harmless.

Two details came from thinking through faults:

- A full store cannot save a new root, and it is exactly then that a failed write's space is needed. So a write that never
  tried to commit deletes its folder without asking the root.
- A stalled attempt can finish a file long after its query. A finished write's folder is therefore listed again for an hour,
  at first often, or until 256 newer ones crowd it out. Commits crowd out only other commits. A file that arrives after the
  last look stays until its table is dropped. It is never read.

## Stores that come back empty

Every store carries a mark with the cluster's id and its position in the list. The root is written first and the marks
after it, so a root without marks is a start that was interrupted, and marks without a root are a loss. Positions are
recorded, not addresses, so a store may move as long as its disk does.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

    catalog/root.json     on the first store: the epoch, the users, the views, and each table's current metadata file
    catalog/bases/        once the root would pass 256 KiB: the tables, views and rights, of which it then has only the changes
    catalog/store.json    on every store: which cluster it belongs to, its place in the list, and the root's revision
    catalog/resignation.json    on the first store: the latest coordinator that has exited because it was replaced
    history/              the audit trail
    tables/TABLE/WRITE/   one write or change of schema: its data files, manifests and metadata, and perhaps a list of older versions
    tables/TABLE/data/, tables/TABLE/metadata/    what other Iceberg tools write
