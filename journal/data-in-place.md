# Data in place

**Decision.** A table is a list of files, each known by its URL and its version, and the grants that open them. Our own catalog,
another party's, and a folder all produce that, so everything after planning is shared. Deletes are applied inside the scan.

## The problem

A team's data is already in a bucket. Crossdock could only copy it in, through the coordinator, at 264 MB/s: four days for 90 TB.
And one ordinary `DELETE` from Spark, or one field added to a struct, made a table in our own catalog unreadable.

## Deletes

Only the last was built.

| Option | Why not |
|---|---|
| An anti join above the scan | Every plan changes, and every shortcut that counts rows must know. Position deletes would be exchanged though they are already sorted by file |
| The `iceberg` crate's reader | It brings its own Parquet reader, without our caches, pruning and memory accounts |
| Each split carries its delete files, and the scan clears a bit for each deleted row | Chosen |

Position deletes and deletion vectors become one bitmap for a data file. For equality deletes, a row group reads only the keys that lie
within its own bounds, so its set is small whenever the key follows the order of the rows. A set that outgrows an eighth of the task's
memory is used and begun again. The price: with keys in no order, every row group decodes all the deleted keys. No cache of sets
was built, because it would be memory that no task pays for.

`count(*)`, `min`, `max` and `LIMIT` may trust a file's counts and bounds only if no delete file applies to it.

## Folders

A folder is listed by each query, and made into a manifest in memory, whose bounds are the values in its paths. So it is pruned and
cut like any table. Reading every footer for the columns would cost a request for each file before the first task began. A sample
of 128 costs one round trip. What the sample misses can only be an error or an absent column, never a changed value.

## Exports

A store has no rename, and a plain folder has no commit. Writing under the final name lets a duplicate attempt add its rows twice.
Completing only the winner's multipart upload would avoid the copy, but a local folder has no such thing, and abandoned uploads are
invisible and yet billed. So attempts write to a hidden folder, and the store copies the winners' files. No byte crosses the coordinator.

## Credentials

Keys travel with each task, not with the plan, and the coordinator renews vended ones at half their life. So a task that is run again
an hour later, to recompute a lost output, gets keys that work. Caches are keyed by URL and version and not by user, so access is
checked before a cache is asked.

## Loading

The coordinator begins a multipart upload and signs a URL for each part. A signed `PUT` of the whole file would be simpler, but it
would stay valid after the commit, and could replace a file that caches already hold. We meant to sign each part's length too. The client
library refuses that, so the size is checked once the parts are joined.

## Measurements

All on SeaweedFS behind the proxy (30 ms to the first byte), from empty caches, with the development build. The machine had 32 cores
and a load average of about 100 from other work, so **the times are mostly noise**, and CPU seconds are the steadier figure.

`benchmarks/in_place.py`: the main job on 13 million events that Spark wrote through SeaweedFS's catalog, on four workers of one core.
Medians of three. All 30 answers were Spark's. The aims were 1.1 times the loaded tables' time, and 1.3 times with deletes.

| Events | Seconds (range) | CPU seconds | Requests | With a worker killed |
|---|---|---|---|---|
| Loaded | 7.5 (6.1 to 8.5) | 8.0 | 438 | 10.9 s (2.7 to 14.0) |
| In place | 12.4 (2.9 to 13.0) | 8.9 | 289 | 13.8 s (9.4 to 14.0) |
| 1% deleted by position | 14.6 (7.4 to 24.7) | 8.7 | 303 | 15.1 s (14.2 to 48.9) |
| 1% by deletion vectors | 17.6 (17.4 to 28.4) | 9.2 | 333 | 24.2 s (14.0 to 27.2) |
| 1% by equality, keys in no order | 25.5 (13.1 to 33.0) | 11.5 | 399 | 17.9 s (11.8 to 24.5) |

These times do not show that the aims are met.

All of 200 random histories by Spark are read as Spark reads them, at every snapshot. Two differed at first. Each had widened the key of an earlier equality delete. A table of ten rows
showed that Spark then returns the deleted rows, if it has read the older snapshot before. The tests now turn its cache of deletes off.

A sum over a folder of 4,000 small files took 3.4 s (3.3 to 3.8) and 4,312 requests. The same number of files once took 115 s.

`benchmarks/many_files.py --elsewhere --partitioned`: one day of 700,000 files plans in 0.68 s cold (worst 0.84, and 1.08 the very
first time) and 24 ms warm. That needs partitions, because only they are summarised in the manifest list, and we cannot leave
[an outline](table-metadata.md) in another party's table. Reading all 365 manifests took 16 s, and 10 CPU seconds.

Of the unencrypted files in `apache/parquet-testing`'s `data/` that pyarrow or DuckDB reads, three are still refused:
`dict-page-offset-zero` and `nation.dict-malformed`, whose footers break the format, and `large_string_map`, which needs over 1 GiB for one value.
A file whose field ids differ from a table's can be read in place, but not loaded.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Locations

A statement waits 2 minutes for a bucket that is away. But once a credential, location or catalog has been added, an endpoint that is new to this coordinator may be mistyped. Until that has answered, 58030 comes after 4 s.

### Files

A URL is a file, a folder, or a pattern with `*`, `?`, `[a-z]` and `**`. `read_parquet`, `read_csv` and `read_json` also
take an array of them. [Files](../docs/files.md) says how each format is read. Names that begin with `_` or `.` are passed over. A key such as `a//b.csv` is read by its folder or by a wildcard. `a//*.csv` reads the keys with two slashes or those with one, and is an error if there are both. One with a `.` segment or a control character fails a query that must read it, with an error that names it.
A local file whose name ends in `#` and a number cannot be read, and fails the query. So does a symbolic link whose target is missing, if the URL matches it as a file or as a folder.
For a bracket in a name, write `[[]`. A URL whose brackets are wildcards, and also part of a name there, is refused.

- **Each query lists the files once**, however many of its patterns overlap, and pins each by its size and ETag. If one is replaced or deleted meanwhile, the query
  fails with XX001. It never mixes two versions. The limit is 500,000 files; beyond that, use Iceberg.
- **The folder of a table format is refused**, because its files also hold deleted and outdated rows. So is a folder or pattern above or inside one.
  That covers Delta Lake, Iceberg, Hudi, Paimon, DuckLake, Hive's transactional tables and the output of Spark's streams. Use [`read_delta`](../docs/lake.md#delta-lake), or [attach or register](../docs/lake.md#iceberg-catalogs) an Iceberg table.
  One file that is named in full is read as it is. Logs are also looked for above the location, with its keys.
  If those may not list the folder's parent, give `plain_folder => true`, or give the location that option, to say that it is no such table. That also overrules Delta Lake's deletion vectors and mapped columns as signs.
- **A URL that ends in a slash** is a folder, even if an object has the same name.
- **Folders named `day=2026-01-01`** give columns to the files at any depth below, and those that a filter rules out are not opened.
  Above the URL, a folder of another kind ends the search, except for a declared column of Parquet or JSON. A file that holds such a column
  itself is read for it. If the sample shows such files, all are opened, unless each is sampled and agrees with its folder, or its folder was
  named by an export's `PARTITION_BY`. Where the folders are believed, reading a value that contradicts its folder is an error.
- **With declared columns, such a filter also shortens the listing** of a bucket's folder that has 1,000 files or more. Declare those of the partitions too.
  All is still listed if the statement reads other folders, is in `REPEATABLE READ`, or changes rows.
- **The columns** are the union, by name, of those of a sample: 128 Parquet files or 16 text files, half of them the newest.
  `union_by_name => true` looks at all, and with `columns`, an archived file fails only the queries that need it. Of a text file only the first 512 kB are sampled, and JSON whose first object is longer may need `columns`.
  A file that lacks a column gives nulls. A name that a file lacks is looked for in any case. If JSON shows an inferred name only after that, it is an error. A declared one is looked for in each object.
- **What the sample did not show is an error, if the query reads it.** That is a value that would have given its column another type, such as
  `00501` among numbers, a new column under a `*`, or a new member in a struct that is read whole. A query that names its columns and members ignores new ones.
- **Declared columns of CSV** are taken in order, and so can rename the fields, given `header => true`. If a file's header has the same names in another order, they go by name.
  If it has only some of them, and in other places, that is an error. No value is rounded or cut to fit, in any format: one beyond a `varchar(n)` or a `timestamp(p)` is an error. A declared
  `timestamptz` without an offset is in the session's time zone, also in a folder's name and in Parquet.
- **A large uncompressed text file is shared out** among tasks, unless its start shows rows of several lines or a JSON array. If such rows come only
  later, the query fails, and `multiline => true` mends that.

### Exports

Attempts write to a hidden folder. Once the query has succeeded, the store copies the winners' files into place. So a retried task
adds no duplicates. Our queries see a folder's new files all at once, and other programs should wait for `_SUCCESS`. What a failed
export has written is deleted, and a complete one gets that mark, from the next coordinator if need be. One file may have at most 5 GB on AWS. Unless you say `APPEND`, a folder
must be empty, with no other export under way. A single file is replaced, and cannot be appended to. The other options are those for reading.

### Iceberg catalogs

| Login | Options |
|---|---|
| OAuth2 | `client_id`, `client_secret`, and perhaps `scope` and `oauth2_server_uri` |
| A bearer token, or a password | `token`, or `user` and `password` |
| AWS Signature Version 4 | `signing_name`, such as `glue`, with keys as for a location |

Files are written with the server-side encryption that the catalog asks for by `s3.sse.type` and `s3.sse.key`.
The files are reached with the credentials that the catalog vends, which are renewed for as long as a query runs, even if its table is renamed. Failing that, with
the catalog's own `access_key_id`, a location's, or the node's. A location lends its keys to a write only if it is `writable`. A `write.data.path` or `write.metadata.path` that these do not cover needs a writable location. Remote signing is not supported. A statement waits about a minute for a catalog that throttles, and heeds its `Retry-After`.

A `REPEATABLE READ` transaction keeps each attached table and folder as its first query read it, plus its own writes. It refuses to read any other (0A000).
So **name them all in the first query,** each folder with the URL and the options that you will use. `FOR UPDATE` is refused.

A registered table's files must lie in a location. Crossdock never deletes them, and writes new ones to its own store.

| | |
|---|---|
| Read | Format versions 1 to 3. Position deletes, equality deletes and deletion vectors. Columns that were added, dropped, renamed, moved or widened, at any depth, and their defaults. Changed partitioning. Unknown partition transforms, which make the table read-only |
| Refused by name | ORC and Avro data files, encrypted files, other engines' views but [Trino's](../docs/trino.md), tables with `read-restrictions` or `scan-planning-mode = server` |

In an attached or Delta Lake table, a `variant` column is `jsonb`. A column of another type that Crossdock lacks fails only the queries that need it, and shows
a stand-in type. Those are `geometry`, `geography`, timestamps of nanoseconds and values with a variant inside. A table with any of these cannot be changed or registered.
