# The column cache

**Decision.** A column chunk that a worker reads a second time stays in its memory, in the encodings of a batch, with integers and
dictionary codes bit-packed. It replaces the cache of decompressed pages, and serves heavy queries too.

## The problem

A warm scan still copied, checked, decompressed and decoded Parquet. Scans were 66% of the operators' time in TPC-H, and DuckDB is three times
as fast there on its own tables as on Parquet. Only short queries had decompressed pages, and those still had to be decoded.

## The form

| Option | Verdict |
|---|---|
| Decompressed pages for every query | Not built. Uncompressed Parquet had saved only 20% of TPC-H's CPU |
| Batches as they are | Not built. Nothing is copied, but a number takes 32 or 64 bits, where the columns below need 14 on average. TPC-H at scale 10 would not fit three workers of 4 GiB |
| The exchange's blocks | Not built. They are smaller, but no row can be read without those before it |
| Vortex | Measured below. It is smaller on sorted and sparse numbers and on text, but encoding costs several scans, and it gives Arrow, so decimals come back at 128 bits and identifiers lose their templates |
| **The batch's encodings, bit-packed for each 8,192 rows** | Chosen. It reuses the Parquet decoder's kernel, and any row can be picked alone |

One row group of TPC-H's `lineitem`, through Vortex 0.90's Python package, best of seven. Its Rust crates were not built, nor its filters on compressed arrays timed.

| Column | Bits a row: ours | Vortex | Vortex encodes, ns a row | Vortex decodes to Arrow, ns a row |
|---|--:|--:|--:|--:|
| `l_orderkey` | 13.3 | 8.5 | 26 | 1.4 |
| `l_partkey` | 20 | 20 | 26 | 0.35 |
| `l_quantity` | 13 | 6 | 20 | 2.4 |
| `l_extendedprice` | 24 | 24 | 41 | 1.4 |
| `l_discount` | 4 | 4 | 9 | 1.3 |
| `l_shipdate` | 12 | 12 | 4 | 0.23 |
| `l_comment` | about 370 | 70 | 285 | 23 |

Free text, doubles and nested values are kept as they were decoded, and shared with the batches. Text is where Vortex's FSST would help most.

## Filling it

A first read only leaves a mark, so a cold scan pays a hash and a look-up for each chunk. The second read records the chunk as it goes, and the third is warm.
The page cache had one thread read every chunk again, which cannot keep up with a heavy scan. That thread stays for lookups and limits, which must not wait for rows that they skip.

Recording decodes rows that the query has filtered out, and one of those may not convert. The scan then drops the recording and goes on with a new decoder,
so a query cannot pass once and fail the next time. The key holds the column's whole description, so two readings of one chunk never share an entry.

Admission is the disk tier's [ranking](the-table-cache.md), under which a loop that is larger than the cache keeps a steady part of itself.
The cache has up to half of a worker's memory, less what attempts and exchange data need. With `--cache-limit 0` heavy queries bypass it, so that a repeated run is still cold.

## What it gains by itself

CPU seconds of all nodes, three workers of 4 GiB on three cores of a busy machine, the two builds in turn. Each query ran three or four times in a row, so
"first" is cold only for the columns that no earlier query had read. For the main job it is wholly cold.

| | First run: before | after | Second: before | after | Best: before | after |
|---|--:|--:|--:|--:|--:|--:|
| Main job, 3 million orders | 8.5 | 8.4 | 5.9 | 6.2 | 4.7 | **3.2** |
| TPC-H, scale 3 | 12.8 | 10.6 | 11.0 | 9.0 | 8.2 | **5.3** |
| TPC-DS, scale 2 | 32.9 | 30.5 | 27.9 | 25.7 | 25.8 | **23.3** |

We expected 1.9 times on TPC-H, and got 1.55. At these scales many queries count as short, and had their pages cached already.
What was left of the scans was [their filters](filters-in-the-scan.md).

The run that fills the cache pays for fresh memory. That is about 6% on the main job, and was 22% in one run with UUIDs as text, which is not packed.
