# Upgrading the catalog once

## The problem

Format 1 (build 5eb2023) kept only a view's text. Format 2 (a7173281) told such a view what it read just before anything changed one of its sources.
That took a call in every statement and Iceberg request that alters, drops or renames, and a special case in the commit. It could not work for an attached
table, which changes without us. And the tests imitated old catalogs by editing new ones, so nothing showed that a real one opened.

## The design

The takeover converts the root's JSON, which marks each view as pending. The coordinator then [resolves](resolved-views.md) the views and saves them in batches,
and a last commit clears the root's `upgrade_from`. A pending view cannot be read. So every state in between is a valid catalog, and a successor just goes on.

| Option | Why not |
|---|---|
| One commit for all views, before serving | A bucket that is away would hold up the start, or cost its views |
| Go by the format's number | The takeover raises it, to lock older builds out. A crash just after that would skip the upgrade |
| Resolve a pending view whenever it is read | Each level of views would resolve all those below it again, and the old format would stay on the path of every read |

A view whose source cannot be looked up stays pending, and is tried again at growing intervals, up to 30 s. One that does not bind is marked as failed, and keeps its text.
A start waits for the first pass, [unless 10 s go by without a commit](bugs/views-fail-just-after-the-upgrade.md). Nothing rests on that time but whether an early client sees a pending view's error. A pending view of format 1
takes its tables as they are when it is at last resolved, just as that format did at each read.

**Views that format 2 refused must not come back to life.** To bind `id IN (SELECT id FROM u)` afresh after `u` has lost its `id` would show every row.
Format 2 noticed that by the binder's notes, and the code that made them is gone. So the upgrade compares the stored field ids with the tables. If a source has changed shape, the view is kept only if it had no
notes and names no lost column. That errs towards failing: a view with a `NATURAL JOIN` over a table that was replaced by a wider one may have been right, and must now be created again.

`tests/old_clusters` has disks that both builds wrote, with the answers that they gave. Their first run showed that a7173281 gave 39 of 5eb2023's 41 answers. The other two were the 96-bit timestamps below.

## What no upgrade can recover

**The zone of an old view's author.** Format 1 stored it nowhere, so [authors in two zones left the same catalog](bugs/old-stored-sql-has-no-time-zone.md).
Such a view or default has always been read in the reader's zone, and to choose any one zone would change answers that are right today. So the upgrade stores "the reader's zone".
Rewriting its literals as casts from text would mean the same. It was not done: only the binder knows which literals become instants, an expression has no position in the text, and
the reader's zone is what every ordinary statement uses, so it costs no code.

**Spark's 96-bit timestamps** are instants, and format 1 was wrong to read them as a `timestamp` in UTC. An old view or external table was written for that type,
so the upgrade declares it in the text, as `columns => 'at timestamp'`. That shows in `SHOW CREATE`, and leaves no rule in the reader. [Other files that format 1 read differently](bugs/upgrade-moves-the-columns-of-files.md) are treated alike.
An external table that a7173281 has taken over cannot be told from one that it made, and keeps `timestamptz`. A script's `INSERT` is not stored here, so
nothing can tell which type it was written for. It gets the right one, and PostgreSQL's conversion to a `timestamp` column.

**`pg_depend`** lists no view, because no view depends on a table in PostgreSQL's sense: the table can be dropped without it, and the view goes on with the next of that name.
Resolved views would make the rows cheap to give. But dbt takes them to mean that `CASCADE` drops the view, and [both ways of giving them broke `dbt build`](bugs/cascade-keeps-views.md).

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

The first coordinator on a catalog of 5eb2023 or a7173281 upgrades its views before it serves. If it can save none for 10 s, as when a bucket is away, it serves
and goes on in the background. Until its turn, a view gives 58030. A later build's view of CSV gets `header` or `delimiter` where its files
need that to be read as before. Any other file in doubt is [refused](../docs/files.md#csv).
The log names each view that needs a look:

| The log says that a view | Meaning |
|---|---|
| cannot be upgraded, and must be created again | It and the views above it give 42704 until then. `SHOW CREATE VIEW` gives its query. If it has a time without an offset, use the zone that is meant |
| is given options or columns | Earlier builds had other rules for the header, the delimiter and the spaces of CSV. They ignored declared lengths and precisions, which are dropped but for `char(n)`. 5eb2023 sorted the keys of JSON, took every CSV's first line for a header, and read Parquet's types as they are stored. `SHOW CREATE` shows what keeps that meaning. Integers of JSON that it rounded become `numeric` |
