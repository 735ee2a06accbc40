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
