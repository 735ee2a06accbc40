# How other tools reach a table's files

**Decision.** The coordinator serves the tables' files as an S3 bucket, with the user's login token as the key.

## The problem

An Iceberg REST catalog gives a client only metadata. The client then reads and writes the files itself, through S3.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Hand out the stores' key | It opens everything: any reader could read the spool, or rewrite the root and become an administrator. And with two stores no single endpoint has all of a table's files |
| Sign each request for the client | It still needs one endpoint for each store, and not every client's S3 library can ask for signatures |
| Teach the stores about users and about each other | The store would no longer be a plain file server that any S3 service can replace |
| Serve the files through the coordinator | Chosen |

It works with any number of stores, under the same TLS and roles as everything else. It also refuses to replace a file,
which matters because every cache is keyed by path. The price is that other tools' bytes pass through the coordinator, and
a multipart upload is written twice. Whoever needs a large Spark job on these tables should use an `s3://` store, where
clients go direct.

## Loaded files and renames

Loaded files are stored unchanged, so they have no Iceberg field ids and are matched through the table's name mapping.
Iceberg lets that mapping give an old name to a new column, which would then show the old column's values from those files.
We refuse such a change, from SQL and from REST alike, but only on tables that have a mapping. We add one only when a file
without ids is committed.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

To other tools, `char(n)`, `jsonb` and `timetz` are plain strings. Queries show what they wrote in Crossdock's spelling, `jsonb` also inside arrays and structs, but it keeps its bytes until an `UPDATE` assigns
the column. While a column has such values, `INSERT OVERWRITE` is refused if the table is partitioned by a `bucket` or `truncate` of it.
Another tool's commit is refused if a new file has a value that does not fit its `smallint`, `varchar(n)` or `char(n)`, unless its row is deleted or a file that the commit removes showed that value. In a `varchar(n)`, trailing spaces count. The coordinator reads those columns of each new file to find out, so prefer `integer` and `text` where other tools write much.
By Iceberg's rules, an equality delete in one partition does not reach loaded files, so `OPTIMIZE` a partitioned table between a load and such deletes.

With Crossdock's own stores, the catalog hands out credentials for the tables' files, which the coordinator serves as an S3
bucket with the user's own [rights](../docs/security.md#rights). They last a day, or until the coordinator restarts; load the table again for new ones.
A file cannot be replaced, nor deleted while any version of its table needs it. An upload that is sent again with the same bytes succeeds.
With an `s3://` store, give the client its own credentials for that bucket.

Spark and PyIceberg are tested, and DuckDB 1.5 has read and written by hand. Clients may log in by OAuth2, with `USER:PASSWORD` as the credential, and may stage a table, register one,
and commit to several at once. Files that another tool's commit lets go of are kept for an hour, since that tool may still read them, unless you [erase](../docs/tables.md#erasure) rows.
A snapshot is given the date of its commit here. While a wrong clock has left that change in the future, other tools cannot find a version by its time.
A commit is refused if it adds a file that is missing, that belongs to another table, or that only expired versions had, or if it spells the table's location otherwise, as with `s3a://`. Put a file that you restore into the table's `data/` folder. On S3, a commit is also refused a name that a deleted file had, if a request to delete that file went unanswered. After a drop
that asks for no purge, the files are kept for that hour too, and the table can be registered again from its last metadata file.
