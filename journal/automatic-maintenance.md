# Automatic maintenance

## The problem

A day of small batches left a file for each, and a chart took 12.6 s instead of 0.06 s. `OPTIMIZE` mended that, but somebody had to run it, and it failed any transaction that changed the same files.

## Never failing a user

| Option | Against |
|---|---|
| First to commit wins, as for `OPTIMIZE` | A transaction would get 40001 with no rival that its author could know of |
| A transaction that finds its files compacted undoes the compaction | Someone may have changed the new files meanwhile |
| Wait while any transaction has read the table | Drivers leave such transactions open for hours |
| **Wait only for those that may replace files, and hide the commit from the rest** | A long `REPEATABLE READ` transaction that may write keeps it waiting |

A transaction claims its tables before it takes its snapshot, and maintenance looks at the claims as it changes the root. One of the two therefore sees the other.
`FOR UPDATE` and the checks of what was read compare a table's last write by a user, which its pointer remembers through maintenance.
Statements that stand alone need no claim, since they take the table's lock and are run again. A compaction takes that lock only to commit, unless the one before has lost.

Two clients that ran short `REPEATABLE READ` transactions back to back left no moment without a claim, and so stopped the maintenance of every table. That is a writer starving at a readers' lock, and has the usual cure.
A step that has lost once makes new transactions wait with their claims until it has committed. It first sees the open ones end within 5 s, since behind one that is left open for hours the others would wait for nothing.
Claiming only at a transaction's first change would need no waiting, but its snapshot may by then name files that are gone, and it would fail.

## Which files

Files are merged within three tiers of size, and count by the writes that made them. Counting files would have rewritten every bulk load.
In a simulation of 30,000 small writes, the table never has 110 files, and a byte is rewritten fewer than four times.

| | Without | With |
|---|--:|--:|
| Files after 900 batches into a table of 60 | 960 | 127 |
| Most files during 38,400 inserts in eleven minutes | 38,400 | 371 |

After those batches the chart took 1.1 times as long as before them.

The scheduler has no class below users' queries. A step waits for an idle core, and then has one user's share. Strict priority would starve it on the busy clusters that need it most.

## A mistake

At first its versions counted towards `keep_versions`. With two kept, a compaction after a `DELETE` expired the version before it, though no user had written again. They are now marked, and do not count.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### `OPTIMIZE`

`OPTIMIZE` merges each partition's files of under 32 MB, applies delete files, rewrites files [whose statistics are not used](../docs/tables.md#statistics) because an earlier version loaded them, and cuts up files that do not fit the
table's partitioning. With `ORDER BY` it rewrites every file in that order, which becomes the table's sort order. `WHERE` picks the files
that may hold such rows, and leaves the table's order as it is. The old files go when their versions expire.

### Steps in the background

| What | When |
|---|---|
| Files of under 32 MB are merged with others of their size and partition | Those of 64 writes have gathered, or of 16 once the table has been idle for 30 s. An idle table's files of under 2 MB are also merged if there are 256 |
| A file is rewritten without its deleted rows | It has lost a tenth of them, and the table is idle or has gained files, or within ten minutes |
| A file that an earlier version loaded is rewritten, if other engines could misread its types or field ids | Half a minute after the upgrade, or when the table is idle. This is done even where maintenance is off |
| Small manifests are merged, and [old versions](../docs/tables.md#versions) expire | With the table's commits. An idle table's versions expire too |

One step runs at a time, and reads about 256 MB at most. It waits up to 10 s for an idle core, and then takes turns as a user of its own would. No role's limits apply to it. The console's Tables page shows each table's state,
and `system.queries` shows a step as `OPTIMIZE /* automatic maintenance */`.

Maintenance fails no transaction. It waits while one may replace the table's files, which any `REPEATABLE READ` transaction may unless it is `READ ONLY`. If a step has had to give way,
the next one makes statements that stand alone wait for it, as `OPTIMIZE` does. It also holds new transactions of those kinds back for up to 5 s, while the open ones end.
So only a transaction that stays open for longer than that puts maintenance off.

`ALTER TABLE events SET (maintenance = 'off')` turns it off. It is off by itself for a table that another tool has created, has written to within an hour, or has made a version of that is still kept, since that tool's commits could
conflict with it. `'on'` overrides that, and then also applies equality deletes. Attached catalogs' tables are never maintained.
