# Merge on read, and erasure

## The problem

`UPDATE`, `DELETE` and `MERGE` rewrote every file that held a changed row. On 15 million orders (573 MB), a `MERGE` of 15,000 scattered rows (0.67 MB) wrote 666 MB and took 41 CPU seconds.
The cost grew with the table, and every kept version held another copy of it.

## The decision

A file that loses rows gets **one** delete file, with all the positions that it has ever lost. Its earlier one goes in the same snapshot.

| Option | For | Against |
|---|---|---|
| Commit the scratch files, which already have the columns of position deletes | No third query | They hold the new rows too, which would be stored twice and outlast an erasure. Delete files would pile up, one for each statement and file |
| One delete file for each partition | Few files | Every change conflicts with every other, and nothing says when such a file may go |
| The coordinator builds bitmaps | Simple | Table files would pass through it, and one statement may touch 100,000 of them |
| **Workers merge old and new positions, one file for each data file** | A scan reads one small file. Delete files need no maintenance. Version 3 requires this of vectors anyway, so both formats share the code | A file's positions are written again by each change. That is at most 30% of its rows, at 2 bytes or so each |

Only the last was built. The merge is a scan of its own format, which gives the positions that a split's delete files remove. So it reuses the code that applies deletes, and needs no sort and no exchange.

A file is rewritten once it has lost 30% of its rows, which is the default of Iceberg's own compaction. Iceberg's default mode is copy-on-write. We depart from that only where the property is not set.

## Conflicts

Before, any later delete file in the table failed a rewrite. Now that we write them ourselves, that would have made all changes to a table conflict.
A delete file that names one data file now conflicts only with changes to that file, so the rule for users is the same as with copy-on-write.
Each touched file remembers the snapshot in which it was first read, since a `READ COMMITTED` transaction reads several.
The check uses the file sequence number, because a delete file that Spark has rewritten keeps its old data sequence number.

A delete file must be in its data file's partition. The Avro bytes of that partition are copied from the data file's entry, so no value is converted.
A file whose partition an early version erased is always rewritten: a filter could otherwise prune the delete manifest and not the data file.

A transaction may have 2,000 uncommitted writes to a table. Copy-on-write replaced them as it went, and merge on read would not, so after 32 it copies on write again.

## Erasure

A `DELETE` and `expire_versions` used to remove rows from the store. So `expire_versions` now first rewrites the files that hold deleted rows.
With several versions kept, those still name the old files. The choices were to drop versions that the user asked to keep, to change snapshots that other tools have cached, or to warn. It warns.

A removed file's entry has its bounds and its partition, so the version that deletes a row may still show it.

| Option | Against |
|---|---|
| Write no entries for removed files | Spark would miss its conflicts with our changes, and could bring rows back |
| Write them without bounds | The partition must stay true for the same reason, and may be the very value. Other tools' entries would stay whole |
| Give the kept snapshot another manifest list | Tools cache a snapshot by its id |
| **Commit one more version, which has no such entries** | The version that stays has a new number |

Workers' caches were keyed by hashes alone. A key now carries a tag of its file, and the sweeper logs the tags of the files that it deletes. Workers are sent that log when they join, and then what is added.
Having each worker ask the store whether its files still exist would need no log, but costs a request for each file and worker, again and again.

## An expiry inside a transaction

`DELETE ...; CALL expire_versions(t, 1)` in one message erased nothing, because the call committed before the `DELETE` did. Refusing it would fail the manual's own example in any client that sends a script.
Making the expiry a part of the transaction would put a rewrite of files under its conflict checks. So the call waits for the commit. A failure there is a warning, since after an error clients send the transaction again.

Whether a kept version may show deleted rows is now read from the snapshots' operations. It was inferred from the call's own rewrite, which missed a `DELETE` that had rewritten its files itself.

Branches' retention needs each snapshot's parents, which a segment of the archive does not tell. A table that has branches or such settings therefore reads its whole history to expire it, but only
when a new segment is due, once in about 112 commits. Other tables still drop segments unread.

## Measured

On 15 million orders, with two workers of three cores on a crowded machine, so only bytes and CPU time mean much. Every answer matched DuckDB's.

| | Copy on write | Merge on read, by itself |
|---|--:|--:|
| Bytes written for each byte of a scattered upsert; of a recent one | 992; 52 | 1.8; 1.5 |
| CPU of the scattered upsert | 41 s | 6.5 s |
| Deleting 17 scattered rows | 292 MB | 0.22 MB |
| CPU of a full aggregate after six upserts, over that before | 1 | 1.1 |

Two guesses were wrong.

- **That the rest of a `MERGE` was cheap.** Its left join must keep the source's rows, so the source cannot be broadcast, and the whole target was shuffled. That was 98% of the statement's CPU.
  The planner filtered one side by the other's keys only if that side had a filter. It now also does so for the target of a change, since a source row matches about one of its rows. Only the matching rows now cross an exchange. The scattered upsert now takes 2.7 s of CPU.
- **That deletes cost a lookup little.** Workers made no Bloom filter of a row group with deleted rows, so a lookup read all 15 million rows after the upserts, and 131,000 before.
  They now decode the deleted keys too, in files that we have checked.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Changes

`UPDATE`, `DELETE` and `MERGE` mean what they do in PostgreSQL 17, `WHEN NOT MATCHED BY SOURCE` included. `UPDATE SET *` and `INSERT *` take the
source's columns by name. `REFRESH` fails if the query no longer gives the view's columns, or would be rounded to fit them. There is no `RETURNING` and no `ON CONFLICT`.

Files never change. A file that loses rows gets a position delete file, or a deletion vector in Iceberg's format version 3, and new values go into new
files. So a change writes about as much as its own rows take. Each file has at most one such delete file, and is rewritten once it has lost 30% of its rows.
A `DELETE` drops a file unread if [checked bounds](../docs/tables.md#statistics) show that all its rows go. One statement is up to four queries in `system.queries`.

```sql
ALTER TABLE orders SET (delete_mode = 'copy-on-write');   -- always rewrite, as for a reader that knows no delete files
ALTER TABLE orders SET (merge_mode = 'merge-on-read');    -- rewrite only a file that has lost all its rows
```

`delete_mode`, `update_mode` and `merge_mode` are Iceberg's properties `write.delete.mode` and so on, whichever tool sets them. A transaction always rewrites the files that it has added itself,
so a reader of changes sees no row that was never committed. One that has written to a table 32 times rewrites all the files that it touches from then on. In format version 3, a row that only moves keeps its `_row_id`, and an updated row gets a new one.

### Erasure

`expire_versions` first rewrites every file that still holds deleted rows. Another tool's equality deletes may cover the whole table, so they need an `OPTIMIZE` first, and a warning says so.
A version also describes the files that it has removed, by their bounds and partitions. So the one version that stays may be a new one with the same rows. The old files are deleted once the queries that read them have ended, and workers then drop them from
their caches. If you keep more than one version, the rows stay until those have expired too, and a warning says so. A worker that is away is told when it returns.
For an hour after another tool's expiry, the files that it let go of stay, unless you keep only one version. Then they go at once, so let that tool's expiry end first.
The audit trail and the log [keep no literals](../docs/security.md#the-audit-trail). `system.queries`, which is only in memory, has each query's whole text.

If its transaction has changed the table, `expire_versions` runs right after the commit, so both statements can be sent together. If it then fails, the commit stands, and a warning says so.
Automatic maintenance erases more slowly. It rewrites an idle table's file once even the oldest version has deleted one of its rows, and the old file goes when the versions that name it have expired too.
After a restore, `expire_versions` fails (2BP01) while the store holds writes that the restore gave up. Delete the folders that it names.
Tags and branches keep their versions' rows, and a warning names them. A bucket with versioning keeps deleted files, so give it a lifecycle rule that expires noncurrent versions.
