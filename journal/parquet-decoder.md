# Reading Parquet: our decoder, and three caches

**Decision.** Flat columns with plain or dictionary pages are decoded by our own code, which streams through a page. The
`parquet` crate decodes the rest. A worker caches footers, stored bytes, and the decompressed pages that short queries
come back to. It never caches anything that a query has computed.

## Why a decoder of our own

DuckDB writes a whole column chunk as one page: 11 MB for half a million tracking references. The `parquet` crate holds a
page whole, and a scan has one open for each column, in a share that can be as small as 48 MiB. Ours decompresses a piece at
a time into each batch's buffer, stops at the last row that is wanted, and looks up dictionary values only for rows that
have passed the filters so far.

`crates/datafile/examples/scan.rs` times one thread on files in memory. For the second column, every chunk was sent to the
library. Medians of three, side by side, on a busy machine:

| | Ours | `parquet` crate |
|---|---|---|
| Five columns of 16 million events | 0.84 s, 25 MiB | 1.05 s, 33 MiB |
| The same events, one depot's, two columns | 0.125 s, 6 MiB | 0.169 s, 4 MiB |
| 10 million orders, one depot's, four columns | 0.53 s, 31 MiB | 0.72 s, 37 MiB |

That is a quarter off, and no more, because most of the time is zstd's in both.

## The problem that was left

In a profile of the interactive mix, about half of the workers' time was zstd. A page cannot be entered in the middle, so
139 orders' tracking references cost most of 11 MB. The cache of stored bytes saves the trip to the store, which was only
a tenth of the cost. And analysts ask about the same few weeks all day.

| Option | Verdict |
|---|---|
| Cache decoded Arrow arrays | Not built. A two-bit dictionary index becomes a 16-byte view, so the same memory would hold far fewer days |
| Remember each batch's bounds, as a page index that the file lacks | Not built. It skips decoding, but a stream must still be decompressed up to the rows wanted |
| Cache decompressed pages, filled by the query that misses | Not built. Fresh memory costs about 4 µs for each 4 kB ([the-memory-ceiling.md](the-memory-ceiling.md)), as much as zstd does. The coldest queries are the p99, and would get slower |
| Cache decompressed pages, filled by another thread | Chosen (`283b44b`) |

A scan that misses reads as it always did. On a chunk's second miss a thread reads it again for the cache, so what is read
once costs nothing more. Only attempts of the express lane use the cache. A long query neither fills it nor gains by it.

On a quiet machine of 32 cores, with 8 workers that start empty, one run each:

| | Without | With |
|---|---|---|
| Workers' CPU for each query, at 600 a second | 37 ms | 22 ms |
| Median and p99 at 600 a second, alone | 152 ms, 511 ms | 37 ms, 276 ms |
| Median and p99 at 100 a second, beside the main job | 40 ms, 184 ms | 31 ms, 157 ms |

With zstd gone, the profile was copying. So when fewer than one row in eight is wanted, values are picked out of the page
where it lies. What remains is spread thinly over unpacking, hashing and the first touch of memory.

## Where its memory comes from

A worker of 2 GiB had 158 MiB to spare for caches, and one day of the mix's columns is about 15 MB decompressed. But attempts
are granted 1425 MiB and seldom use half of it. So the page cache may grow to 475 MiB on loan. When the process reaches its
stop line, the watchdog halves the cache until there is room, and only then stops an attempt. A test fills the cache, and
then runs a task that needs the whole worker.

The cost is a higher peak: 1560 MiB against 1288 with the interactive mix beside the main job.

A cache is of use only if a row group's tasks go to the same worker. They go to its place on a hash ring, or when that has
no idle core, to the next three. With every slot full, a task takes the first that frees, and more of them miss: 25 ms a query at
1,200 a second, against 22 at 600.

## What we guessed wrong

A scan counts cached pages against its share, since they outlive their eviction while it reads them. At first it had to
leave a third of the share free besides. A join's scan then often could not afford a page of 6 MB, and zstd stayed in the
profile of a query that should have been wholly cached. The other operators have floors of their own, so an eighth is enough. That took
`dearest_orders` from 18 ms of CPU to 11.
