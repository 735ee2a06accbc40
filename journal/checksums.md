# Trusting nothing on a disk

**Decision.** Every file that Crossdock writes or loads carries checksums inside itself. A store that has gone back in time is
caught by those who remember a later revision. Nodes compare a hash of their executable. The decoders are fuzzed besides.

## The problem

The spool and spill files always had checksums, but tables had none. A flipped bit in a plain page gave a wrong sum, and one in a
manifest's bound hid a file. Both ended as successes.

## Where a table's checksums go

| Option | Why not |
|---|---|
| In our store, beside each object | It does nothing on another S3 service, or for damage on the way |
| S3's own checksums | They cover a whole object or part, and a scan reads ranges |
| Parquet's page CRCs alone | They leave out page headers, indexes and the footer, and most loaded files have none. Adding them means rewriting the file |
| A second object for each file | One more request for each file read, and one more thing to commit, copy and delete |
| **CRCs of equal blocks, after the footer's Thrift** | Chosen. They come with the footer's request, a loaded file's pages stay where they are, and other readers stop before them |

The price is that a read is widened to whole blocks, so blocks grow with the file, from 4 to 64 KiB. At 64 KiB the checksums add 0.006% to a file.
Page CRCs are written and verified too, because they are all that other programs write or read. Metadata has one CRC in a member that
other readers ignore. The effect on a query's time has not been measured by itself.

`test_damage.py` flips bits at random in each kind of file. These are its runs with `FLIPS=1000`. None gave a wrong answer.

| Files | Flips | What came of them |
|---|---|---|
| Tables' data and metadata | 1,000 | 886 gave XX001 with the file's name. 114 hit an outline, which is made again from its manifest |
| The spool | 1,000 in 25 queries | Every query was exact |
| Workers' copies | 1,034 in 27 queries | Every query was exact |
| Spill files | 1,000 in 25 queries | Every query was exact, after 81 attempts had failed on a checksum |

## An older disk

No checksum shows that a store is valid but old. Only memory elsewhere does, so the root's revision is kept by the coordinator, each worker
and the other stores, and any one of them can object. It is passed on after a commit and not as part of it, so that a commit stays one write.
That leaves the last moments before a crash unwitnessed. Restoring a backup looks exactly the same, so it takes an option that names the revision.

## Builds

The handshake compared version numbers, which nobody raises between two commits. A hash of the sources from a build script would make
every edit recompile the crates above it, and would miss the compiler and its flags. A hash of the executable misses nothing.
Its cost is that all nodes need copies of one file, and so one architecture.

## Fuzzing the decoders

`scripts/fuzz` runs libFuzzer on Parquet, Avro, exchange blocks and the wire, with checksums out of the way. The first 100 s found nothing in
2.0 million blocks and 2.9 million messages, and two bugs where a library is trusted. The `parquet` crate panicked on a page without its
header. The Avro library asked for 10.9 GB because a length in a manifest list said so. With those mended, 600,000 more Parquet files found a third:
a list of lengths in a delta encoding that claimed 36 PB. Each input is kept in `crates/fuzz/regressions`. These are minutes of fuzzing, so more may be waiting.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

| File | What is checked | What cannot be |
|---|---|---|
| Parquet that Crossdock wrote or loaded | Every byte: pages, headers, indexes and the footer. What it writes also has page CRCs, for other readers | Damage that a file without page CRCs had before it was loaded |
| Manifests, manifest lists, table metadata and the catalog's root and base, as Crossdock wrote them | Every byte | |
| Other programs' Parquet, read in place | Each page that has a CRC. Spark and Trino write them; pyarrow does with `write_page_checksum=True`; DuckDB does not | Pages without one, page headers, indexes, Bloom filters and the footer. Damage there is found only if it breaks the structure, or if the file says the same thing twice |
| Other programs' Iceberg metadata | Snappy's CRC in Avro, each manifest's counts of files and rows, each file's count of rows, and a snapshot's totals | The rest. One bit of a bound can hide a file, unless the two bounds then cross |

Our own stores also keep checksums of every table file, whoever wrote it, and send no byte that fails them. So the last two rows' gaps remain only for files elsewhere.
These checksums lie in an extended attribute. A store that starts gives them to the files that have none, as those are then, if they end as Parquet, Avro, Puffin or JSON must. Another tool's file that is read before its turn gets them then. On a file system without extended attributes it logs a warning, and checks nothing.
If the two copies of another tool's file then differ, the one that has kept its checksums is read, and replaces the other. If neither has, the read fails with XX001.
A copy that has lost its checksums is not read while the other's store is away, unless an earlier read has found the two alike.

Checking costs one CRC-32 of the compressed bytes, and each read is widened to whole blocks of 4 to 64 KiB.
