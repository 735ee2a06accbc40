# Delta Lake and metastores

**Decision.** Every place that defines tables is a `TableSource`, which turns a name into one `Table`. Delta Lake's log and a metastore's partitions
become manifests in memory, so the code that prunes, measures and scans Iceberg's tables serves them unchanged.

## The problem

Only Iceberg REST catalogs could be attached. A Delta Lake folder was refused, and each Hive table had to be declared by hand.

## The interface

| Option | Verdict |
|---|---|
| A trait for columns, statistics and splits, with one implementation for each format | No. `Table::splits` holds top-N, measured bounds, deletes and the cutting of files. Each format would repeat or lose them |
| A trait that ends at `Table` | Chosen. A source only says which files there are. `AttachedSource` adds browsing, and only the REST client can write |

Two facts were inferred before, and are now recorded. A manifest in memory meant a folder (`FileList`), and a file with an ETag had estimated rows (`RowCount`).

## Delta Lake

`delta_kernel` replays the log. Its own engine would bring a second client of the stores, without our limits, hedging and checks of access. So `engine.rs` lends it ours.
Its requests run in the task that waits for it, so a cancelled query stops it.

It builds no second Arrow or Parquet, but it adds features to crates that everything depends on: `ffi` to Arrow, `async` to Parquet, three stores to `object_store`,
`unbounded_depth` to `serde_json` and `fast-rng` to `uuid`. All but the last only add functions. That one takes random UUIDs from `rand`'s generator, which the system seeds.

| Question | Answer |
|---|---|
| A file's identity | The table's id, the URL, the size and `modificationTime`. The number of the commit that added it was meant to serve, but a checkpoint does not have it, and each new deletion vector adds the file again |
| When a version is cached | Under a digest of the ETags of the log's tail, which every query lists. A version's number would not do, since a table can be made again |
| Statistics | Estimates only, unless the location trusts them. Then timestamps get 999 µs more, and texts of 32 bytes have no upper bound |
| Deletion vectors | A stored one has the bytes of Iceberg's, so the scan needed no change. One inside the log travels with its split |
| A log that is cleaned up under a query | It is listed again, if it has changed |

`benchmarks/delta.py`, with a development build, in which the kernel is not optimised, on three cores of a machine with a load average near 100:

| | Seconds |
|---|--:|
| Planning one partition of 100,000 files, under a new coordinator | 1.6 |
| The same again | 0.016 |
| The same after one commit | 1.7 |
| The main job on 3 million orders, one of three workers killed: Iceberg, median and worst of five | 6.9, 9.7 |
| The same files as Delta Lake, in turns with those | 6.7, 7.1 |

### Following the commits

Each commit then cost a whole replay, and so did each query of a table that did not fit among the cached versions.

| Option | Verdict |
|---|---|
| The kernel's incremental scan | No. It gives no typed partition values, so it would need a second parser of those, and it starts over at each checkpoint |
| Showing the kernel a log of our own: the protocol, the metadata, and then only the new commits | Chosen. The same code reads their files, and checkpoints do not matter. We only find which files the commits name |
| One list of files, copied for each version | No. Its digest and its measured bounds would be gathered again. Files lie in parts of about 8,192, which later versions share |
| More room for all versions | No. Delta's files stand in for manifests, so they take up to two thirds of that cache, and the total stays |

A commit that changes the protocol or the metadata, an earlier commit that has changed or gone, and an action that spells a live file differently all lead to a whole replay.
So does every 256th advance, which joins the small parts. A scan sorts its files by URL, so that a successor cuts the same tasks by either way. Its estimates may still differ, which can cost an adoption.

The same benchmark, with development builds of 5c1286ef and 78a38323, in seconds. Each figure is from three runs or more.

| Planning one partition | 100,000 files, before | After | 990,000 files, before | After |
|---|--:|--:|--:|--:|
| Under a new coordinator | 1.1 | 1.3 | 10.9 | 11.5 |
| Again | 0.015 | 0.013 | 10.0 | 0.04 |
| After a commit | 1.35 | 0.11 | 11.1 | 0.9 |
| The coordinator's peak, MiB | 392 | 234 | 1,108 | 632 |

## Metastores

| Question | Chosen | Not chosen |
|---|---|---|
| The clients | Five calls each, over `reqwest` and over a Thrift decoder of 200 lines. Both answer in JSON, so one set of structs reads them | `aws-sdk-glue` and `hive_metastore`, which bring an HTTP stack and an RPC framework. Neither was built or timed |
| Which partitions are listed | Each is a manifest that lists itself when a scan needs it. `REPEATABLE READ` lists all at once | Binding twice, as for folders. Listing all costs a request for each partition in every query |
| Which partitions are fetched | All, in Glue's ten segments or in Hive's batches | A filter for the metastore, which is not known when the table is pinned |
| A partition that is found empty | The metastore is asked again, since a rename moves the folders | Believing it, which loses rows silently |
| A folder inside a partition | An error until `subfolders` says which. Hive on Tez and Athena are said to read it, and Trino and Spark not | Either default, which gives half of the users another answer than they had |
| A Hive table's UUID | Nil, so it can have no policies | A hash of its name and date. Another engine's rename would have left the table without its policies |
| Names | Only the metastore's own spelling | Ignoring case as it does. `"ORDERS"` would have had other rights than `orders` |

## What a second reader found

About 50 unusual tables were written by Spark 4.1 or by hand, and read by both Spark and Crossdock. Delta Lake's partition values, zones, calendars, widened types, mapped columns and deletion vectors all agreed.
These did not, and each now has a test.

| Fault | Now |
|---|---|
| A mask, a policy or a grant went by the name of a Delta column, so another engine's rename showed hidden values | They go by its physical name. So do views and external tables, as a third reader found necessary. `REPLACE TABLE` draws new physical names for all, so a view that finds none of its own goes by names |
| A job or a resumed query read a later version through `read_delta`, and adopted nothing | Its version is in the read set |
| With `trust_statistics`, a float's bound skipped rows once the column was a double. Spark does that too | Such a column has no stated bounds |
| Blank lines of Hive's text were dropped, and so was a first line such as `sep=;` | They are rows |
| OpenCSV's empty strings were null, and `\\` stayed two backslashes | As in Hive |
| `parquet.column.index.access`, Spark's `DEFAULT` and `pathGlobFilter` were ignored | Refused by name |
| A Parquet table whose folder had been converted to Delta Lake gave deleted rows | Refused. Two requests look for a log, beside those for the partitions |
| A plain folder was read though a deletion vector lay in a folder inside it, if the log was out of sight | Refused |
| An error quoted a key of Google's that was a JSON string | It names only the option |

Nothing was found in reuse after swapped partitions, replaced files or changed settings, in closed locations, in a cancel while Glue throttles, or in Azure's odd names, pages and throttling.
A key of Google's has signed requests to moto, which does not check them. Hive 3 and 4, and the real Glue, Azure and Google, are untried.

A third reader compared 32 spellings in ten types with Hive 2.3's reader of delimited text, which found that a `char(n)` was not cut. Each is now Hive's value or an error.
The cached replay agreed with delta-rs after each of 280 random steps, among them restores, cleaned logs and tables that were made again, and with Spark after twelve with stored deletion vectors.

## Trino on our catalog

Trino 476 was run by hand. It lists columns, reads with vended keys, and creates, fills and drops tables. It needed an empty list of views, a session token,
and a location for each schema. It makes up a folder there, and then writes to the one that the catalog answers with. Its `CREATE VIEW` fails.

## What failed

- Through Hive's readers, Spark shows `__HIVE_DEFAULT_PARTITION__` as a value. We give null, as Spark does for its own tables.
- Hive 2.3 refuses an Iceberg table with a `variant`, so that test enters it in Glue.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Delta Lake

A query reads one version, and fails with XX001 if `VACUUM` deletes a file that it needs. Checkpoints, deletion vectors, mapped columns and
widened types are read. Any feature that Crossdock lacks, such as `catalogManaged`, is refused by name. Nothing is written.
After a commit only the new commits are read, unless they change the columns or the properties. A table may have a million files. It is cached if it fits in a sixth of `--client-memory`, and in 512 MB.
Views, policies, masks and grants follow a mapped column through renames, by its physical name. A view fails if its column's name has passed to another. Once every column that it knew is gone, it takes the table for a new one, and goes by names. A `variant` with a NaN, an infinity or a zero byte is an error.

### Metastores

A metastore can be queried, browsed and granted on like an [Iceberg catalog](../docs/lake.md#iceberg-catalogs), but not changed. It shows Iceberg tables, Delta Lake
tables, and Hive's own in Parquet, delimited text, CSV or JSON. Files in S3 are read with its keys, a location's or the node's. Others need a location.
As with an Iceberg catalog, the catalog's rights decide who reads them, even inside a bucket's location that is `administrators_only`.
Glue's `warehouse` is the id of another account's catalog. Hive 2.3 and moto's Glue have been tried. Kerberos and Lake Formation are not supported.

In Hive's own tables:

- **The rows are those of the partitions that the metastore names,** wherever they lie. A query lists only those that its filters leave.
- **A folder inside a partition is an error,** since engines differ on it. Give the catalog `subfolders = 'read'` or `'ignore'`.
- **Text that is no value of its type is an error,** where Hive gives null. So is a line that is shorter than its file's first, but a blank one is a row. A `timestamp` shows instants in UTC.
- **What Hive would spoil is an error too.** That is any of PostgreSQL's further spellings, such as ` 1` and `yes`, a value beyond its `tinyint`, `char(n)` or `varchar(n)`,
  and in quoted text a line break, a quote inside a bare field, and a backslash that escapes nothing. In JSON only the lengths are checked.
- **Columns by place, Spark's filters of files and a folder that has become a Delta Lake table are refused by name.** So is a query of a column to which Spark gives a `DEFAULT`.
- **ORC, Avro, transactional tables and partition projection are refused by name.** So are row policies, since these tables have no lasting id.
