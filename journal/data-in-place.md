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
