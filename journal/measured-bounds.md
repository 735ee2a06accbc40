# Measured bounds

**Decision.** A scan measures the true bounds, nulls and rows of the column chunks that it reads whole in other programs' files.
The coordinator keeps them in the store, under the identity of the file and of the way the column was read, and plans by them.

## The problem

Since [false statistics](trusting-other-programs.md) stopped being believed, one lookup read a whole column: 9 s, 20,502 requests and 1 GB on
8,000 files, where DuckDB takes 0.5 s. Every later lookup did the same, until the column sat in the workers' caches.

## Identity

A wrong skip is a wrong answer, so this came first. A record states one fact: *reading this column of this file gives values within these bounds*.
No later event can make that false, so nothing is ever invalidated, ordered or fenced.

| Danger | What keeps it out |
|---|---|
| A file is replaced | The key is the `FileId` that the caches use: URL, size and ETag in a folder, and URL, size, table and adding snapshot in Iceberg |
| A file changes while it is read | Every read carries the ETag, so the attempt fails. Only an attempt that succeeds reports |
| A column is renamed, retyped or declared otherwise | The key is a digest of the whole `TableColumn`. A rename therefore costs a new read, though the old bounds were still true |
| A name meant another field when the file was added, or the partition gives the value | Such a file is neither measured nor looked up for that column |
| Local times in a `timestamptz` | The session's zone and the version of the zone rules are in the key |
| A later build decodes a value differently | `DECODING_VERSION` is in the key, and must be raised by hand |
| NaN | It leaves the upper bound unknown. The zeros are made equal |
| Long strings | Bounds are cut to 64 bytes and the upper one is rounded up. They are then marked inexact, and answer no `min` or `max` |
| A row group is read in part, for a `LIMIT` or by a page index | The measured rows must equal the row group's |
| Deleted and filtered rows | They are decoded and measured. If one of them fails to decode, the scan goes on without measuring |
| An object is damaged, or lies in another's place | Its checksum covers its path |

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| What is kept | The bounds | One bit for "the footer was right". It is smaller, but needs the footer at each query, and gives nothing for files with false or no statistics |
| Who says what is still to be measured | Each worker remembers what it has reported, for ten minutes | A flag on each split. It would enter the keys of cached results and of adopted stages, and change them between two runs |
| Which chunks | Those that a filter reads. Without a filter all, but strings only if they are all that is read | Every string: it costs ten times a number, and most are never compared |
| Where | A log of objects for each column, merged by size | One object for each manifest, which is lost whenever manifests are merged, and has no counterpart in a folder |
| `min` and `max` | The one row group that holds the value is still read | Putting the value into the plan saves two round trips, but needs a second implementation of each type's order |
| New files | A query that sees them starts the work, for compared columns that are known for half of the bytes | Polling every table, or completing every column that anyone has touched. One query of one day could then start a scan of 90 TB |
| `DELETE` dropping a file unread | Only by a manifest that we wrote, as before | By measurements, where a fault would lose rows and not only skip them |

A successor must cut the same stages to [adopt](surviving-the-coordinator.md) them, but the dead query's own tasks have measured files meanwhile.
So a checkpoint has the moment at which its query was planned, and a query that adopts it ignores later records.

## Large tables

Bounds of files alone would still have every manifest read, and held. Two summaries avoid that:

- Once all of a manifest's files are measured, their sum is stored as a record of the manifest. A lookup or a `max` then reads only the manifests that it needs, also under a new coordinator.
- The true bounds of a manifest's partitions stay in memory after the manifest has been evicted. They are not stored, so a new coordinator's first query by partition reads all manifests.

A column's records are loaded whole, at about 150 bytes for a file and 30 more for each further row group. They get a sixth of the catalog's caches, which is 256 MB at most,
and one column stops growing at three quarters of that. Shards by hash were considered, but one manifest's files would lie in all of them.

## Measurements

All with the development build, whose coordinator and `table-format` are not optimised, on three cores of a machine with a load average of 120 to 300.
So the times are single runs and noisy, and the counts are the steadier figure. No release build has been timed.

pyarrow's files behind 30 ms of latency, with empty caches and only the store kept, after one earlier query of the same kind. All answers were DuckDB's.

| Iceberg | 2,000 files, s | DuckDB, s | Requests | 8,000 smaller files, s | DuckDB, s | Requests |
|---|--:|--:|--:|--:|--:|--:|
| By id | 0.28 | 0.33 | 5 | 0.84 | 0.80 | 4 |
| By text | 0.43 | 0.32 | 5 | 1.36 | 0.56 | 5 |
| One hour | 0.29 | 0.47 | 6 | 0.85 | 0.61 | 4 |
| A join to a series | 0.31 | 0.20 | 6 | 0.88 | 0.67 | 4 |
| The latest ten rows | 0.35 | 8.9 | 6 | 0.93 | 40 | 4 |
| `max` | 0.43 | 7.2 | 5 | 0.89 | 30 | 4 |
| `count(*)` | 0.22 | 0.20 | 2 | 0.82 | 0.40 | 3 |
| Geometric mean of the ratios | 0.43 | | | 0.49 | | |

The means rest on the two queries for which DuckDB opens every file. The others make the same four round trips as DuckDB's: list, manifest, footer and data.
Without measurements the lookup by id took 3.5 s and 5,679 requests, and `count(*)` 2.2 s and 2,874.

As a folder, three of those queries took 0.4 to 0.6 s against DuckDB's 6.3 to 7.7, but about 220 requests. Those were the sample of 128 footers from which the columns are inferred, and the listings.
The sample's footers are now kept too, as the records of a column that no file has, and a lookup takes 12 to 16 requests. Most of those look for a table format's log above the folder.
Keeping only each file's schema would be smaller, but the estimates come from the footers, and a successor must plan as its predecessor did. Footers of local files, of files under 128 kB and beyond 64 kB are not kept.

The first read, in CPU seconds of one worker, on the Harrowgate tables of 3 million orders as pyarrow writes them. Medians of three, alternating with 5ccb913b.

| | Before | With strings spelled out | With strings measured in their encoding |
|---|--:|--:|--:|
| A lookup by time | 1.66 | 1.65 | 1.72 |
| A lookup by an identifier | 3.11 | 3.90 | 3.06 |
| The main job | 12.1 to 12.7 | 12.3 | 12.1 |

`benchmarks/measured_files.py`, on a million tiny files in 1,000 manifests:

| | Seconds | |
|---|--:|---|
| `ANALYZE` of one column | 382 | The coordinator's peak was 1.5 GB, since it plans a scan of all the files |
| Planning a lookup under a new coordinator | 2.4 | Its peak was 470 MiB |
| Planning it again | 0.037 | 0.062 for `max` |
| Planning one partition | 0.23 | 7.4 the first time |

## The goals, checked again

On three cores of a machine with a load average of 50 to 75, with one worker, so times are noisy and counts are not. The lookups are the seven queries above, over DuckDB 1.5.5, and every answer was exact.
"Release" is 5c1286ef's build, whose code for Iceberg is still the same. "Development" has the changes of 78a38323.

| Goal | Build | Found | Met |
|---|---|---|---|
| A known column, empty caches, 2,000 files: 0.5 of DuckDB's time, 20 requests | Release | 0.31, and 2 to 9 requests | Yes |
| The same with 8,000 files, of a quarter of the rows each | Release | 0.25, and 2 to 6 requests | Yes |
| The same as a folder of 2,000 | Development | 0.05, and 12 to 16 requests | Yes |
| The very first query: no worse than 2.7 times DuckDB's | Release | 3.9. By id: 3.1 s, 5,384 requests and 445 MB, where 084df81f had 2.1 s, 5,851 and 450 on more cores | Not shown |
| The fuzzer of measured bounds finds no difference | Development | None in 12 seeds | Yes |
| Planning a lookup in a million files: under a second once cached, in bounded memory | Release | 0.010 s. Under a new coordinator 1.3 s, with a peak of 477 MiB. `ANALYZE` took 141 s and 1.6 GiB | Yes |
| The main job on Delta Lake, one of three workers killed: 1.1 times Iceberg's time | Development | 0.99. Medians of seven in turns, on 3 million orders: 4.24 and 4.29 s. The worst: 4.64 and 4.71 | Yes |
| One version while Spark writes and vacuums | Development | 4,136 answers of three clients were each one version's, and none was stale, through 12 updates, 4 vacuums, 17 killed workers and 2 killed coordinators. 7 queries lost their connection | Yes |

The means of known columns still rest on `max` and the latest rows. The four lookups take 0.6 to 1.0 of DuckDB's time, since both make the same round trips.
The first query's time goes into fetching and decoding the whole column: two or three requests for each file, on cores that the S3 server and its proxy shared. It makes no more requests than 084df81f, which was not timed beside it.

## What failed

- The fallback for a row that fails to decode first used the decoders that reopen a column. Those decode every row too.
- Counting by a folder's value first bypassed the check that refuses some folders' names. An existing test found it.
- A file without rows got no task, so `ANALYZE` never finished with it.
- The fuzzer's reference first read through a materialised CTE, into which the optimiser moved the filter. It now asserts that the reference has read every row.

## Left open

An object has one copy. One that lies on an excluded store during an erasure stays until its column is next saved or its table next queried, and for 30 days at most.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### What a query skips

Manifests, files, row groups and pages are skipped by their bounds, partition values and Bloom filters. That works best on a
column that the rows were loaded in the order of, such as their time. The filter may wrap the column in a cast, `date_trunc`,
`extract`, `AT TIME ZONE`, `to_char` with the year first, or arithmetic with a constant. `LIMIT`, `ORDER BY ... LIMIT`, `min`
and `max` on one table stop early. `EXPLAIN ANALYZE` shows how many rows were read.

A lookup by an id that the rows are not sorted by relies on Bloom filters. Files that Crossdock writes have them for up to three columns that
look like ids. For other files, each worker makes its own the first time that a lookup reads the column, so only that one is slow.

### Measured and trusted statistics

Once a query finds new files in a table, the columns that queries compare are measured in the background, if they are known for most of it.
Measured bounds hold values, of up to 64 bytes. They are deleted with their location or catalog, and with the files of the cluster's own tables.
Those of files that an attached table has lost go at its next query, or the first one an hour later. Any other goes after 30 to 60 days without a query of its file.

To spare even the first read, give `trust_statistics = true` to the folder's [location or the attached catalog](../docs/lake.md), or to one of the cluster's tables by `ALTER TABLE ... SET`.
Unchecked statistics then rule out the rows that a filter, a join's keys or an equality delete would match:

| File | What is used |
|---|---|
| Written or loaded by Crossdock | Everything. A load compares the bounds, counts, page indexes and Bloom filters with the values, and encodes the file again if one is false |
| Read in place, from parquet-mr 1.10, Trino, pyarrow 12, DuckDB 1, parquet-rs 54, DataFusion 45 or later | Everything |
| Read in place, from any other writer, such as Polars | The bounds of signed integers, dates and times |
| Named by another program's manifest | That manifest's bounds, except of decimals. In a table that has imported files, as by `add_files`, only those of integers and dates. The file's own are judged as above |
| Copied by a load of an earlier version | Nothing, until `OPTIMIZE` has rewritten it |

With that option, false statistics make those three miss rows. Without it, the coordinator also reads all of another program's manifests, and its position delete files, and caches what they name.
The partition that a manifest gives a file is always believed.
