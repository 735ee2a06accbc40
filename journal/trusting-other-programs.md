# Trusting other programs

## The problem

Other engines' bug reports were rebuilt as small inputs. Polars leaves negative decimals out of a minimum, and after a load `DELETE WHERE amount > 0` deleted 50,000 negative amounts. A Delta folder gave
its deleted rows. An export lost a third of its rows to an answer of 200 without a result. Checksums help with none of these, since nothing was damaged: the other program meant what it wrote.

## What the engine relies on

| What | Relied on for | Now |
|---|---|---|
| Bounds and counts of row groups | Skipping rows, leaving a filter out, `NOT NULL`, a manifest's bounds | Checked by a load. Otherwise only for skipping, and by writer |
| Page indexes and Bloom filters | Skipping rows | The same |
| A row group's number of rows | `count(*)`, and where a scan stops | Compared with each flat column's number of values |
| A manifest's bounds | Skipping files and equality deletes; dropping a file in `DELETE` | Dropping needs a manifest that vouches for them. Skipping goes by type |
| Bounds that were cut short, in manifests and their lists | Skipping files and position deletes | An upper bound of 16 bytes is rounded up or ignored |
| A manifest's header | The schema and partition spec | Ignored. Partition values go by their field ids |
| Counts of files and rows | Ending a `LIMIT` early; skipping empty files | Compared between list, manifest and file. Empty files are opened |
| That a folder's files are its rows | Everything | Table formats are refused |
| S3's status 200 | Copies, completed uploads, deletions, listings | The result must be there, to its closing tag |
| A REST catalog's status 200, and pages' CRCs | | Were checked already |

## Statistics

**At a load.** One option was to encode every file again, which gives up the speed of copying. Another was a pass of its own over the raw pages, which would decompress everything twice. The load already
decodes every value, so `StatisticsCheck` takes those arrays and compares each with two bounds. It checks what is stated and not what we would use, because other engines read the table too.
Counts of nulls inside lists and structs are left out: writers disagree on their meaning (apache/arrow#51357), and we never use them. The checksums' magic number then vouches for the file, and a
property in its header for a manifest. A manifest that another tool rewrites loses that property, which costs only speed.

For a file of DuckDB's with 5 million rows and 230 MiB, the load command took 1.2 s of CPU in a lightly optimised development build, where a development build of a7173281 took 0.7 s. The builds differ in more than
the check, and release builds have not been compared. Bloom filters are at least 13% of the profile. DuckDB writes them for dictionary columns, so testing only the dictionary would save most of that.

**In place.** The first plan was a list of faulty writers. Seven searches of trackers found a fault in nearly every one, so the list names those that are believed:

| Writer | Fault | Report |
|---|---|---|
| Polars | Decimals compared as unsigned; unsigned integers as signed; booleans | pola-rs/polars#29347, #16683, #26667 |
| Polars in 2023, which wrote through Arrow2 | The maximum of plain integers | pola-rs/polars#7842 |
| parquet-go, ClickHouse | Decimals compared as unsigned | parquet-go/parquet-go#592, ClickHouse/ClickHouse#83754 |
| Arrow's C++, before 12 | Decimals; nulls and bounds of dictionary columns | apache/arrow#42906, #10729, #15042, #34106 |
| parquet-mr, before 1.10 | Bytes compared as signed | apache/arrow#3441, #42562 |
| parquet-rs | Strings compared by length, in 2021; decimals of varying length, still | apache/arrow-rs#643, #10860, #11073 |
| cuDF | Counts of nulls | NVIDIA/cudf#9303 |

Only Arrow2 got signed integers wrong, and ids, dates and times are what most pruning goes by. So any other writer keeps those. Decimals of varying length are believed of nobody.
The first versions of DuckDB, parquet-rs and DataFusion on the list are cautious choices, and not the dates of fixes. NaN was allowed for already.

**In other programs' manifests** the file's writer is unknown. To ignore all their bounds would open every footer of a large table. So decimals are ignored (Snowflake-Labs/pg_lake#431), and so is all but
integers and times where a name mapping shows that files were imported. DuckDB's upper bounds that were cut short are rounded up (duckdb/duckdb-iceberg#1047).

**What no reader can detect.** A false bound that makes a query skip a file looks exactly like a true one until that file is read, and to read it is to give up skipping. Trino once left very long strings
out of a manifest's bounds (trinodb/trino#19052), and nothing in such a manifest shows it. What can be ruled out is the worse half, where a row is returned or deleted although it does not match. It costs
decoding the filter's column in the row groups that pass wholly.

**Earlier loads.** To check them again at a takeover would read every table before the first query. To judge them by their writers would keep false bounds in our own tables, where users expect none.
So they are not used at all, and `OPTIMIZE` rewrites those files. Their bounds still feed the estimates, so plans do not change. Such a file is known in a manifest by its name, and in its footer by the old magic number.

## Table formats

Reading Delta's log would have mended one format of seven, and needs deletion vectors and column mapping to be right. So all are refused. A log below the URL is in the listing already. One above it
takes five small listings for each folder up to the bucket, sent together while the files are sampled. One listing of each parent would be fewer requests, but a parent can have any number of entries.
A load refuses even single files, since a shell has expanded its pattern. Databricks' `_committed_` markers are not refused: they lie in every plain folder that it writes.
