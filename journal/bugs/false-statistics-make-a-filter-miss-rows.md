# Another program's false statistics make a filter miss rows

Wrong answer (kn14). Fixed, but for a false partition of a file.

**How it showed.** A file read in place holds 777777, and its footer says that the greatest value is 3. `WHERE x > 10` skips it.

**Cause.** Filters, runtime filters of joins and equality deletes went by the statistics of the writers that [are believed](../trusting-other-programs.md).
Top-N queries were [mended earlier](partial-aggregates-trust-unchecked-bounds.md).

**Why no reader that skips can be right.** Take two files that differ only in one value inside a row group's pages, within the stated
bounds in the first and outside them in the second. A reader that skips those pages sees the same bytes in both, and so gives both
the same answer. One of them is wrong. So being right means reading each filtered column in full, at least once for every file.

| Way | Why not |
|---|---|
| Check each file once, and remember it | The first query costs as much. We cannot write beside another party's files, so the catalog would hold an entry for every file that was ever read |
| Check a row group when a query happens to read it whole | The query that skips it is wrong until then, and gives other rows afterwards. Answers would depend on what other users have run |
| A setting that believes nothing | The default would stay as it is. A load already checks everything |

**Fix.** Unchecked bounds, counts, page indexes and Bloom filters rule nothing out. A row group that they call empty has only its filter's columns fetched, until a row passes.
Partitions still prune. `trust_statistics`, on a location, a catalog or a table, brings the skipping back. The first try missed that a kept plan outlasted a change of that option.

**Cost.** A query for 1,000 neighbouring ids among 20 million rows in 100 local files of pyarrow's, on two workers. It is a development build on a busy machine, so only the ratios mean much.

| | Trusted: first run, median of six more | Not trusted |
|---|---|---|
| A folder | 153 ms, 48 ms | 428 ms, 123 ms |
| A registered Iceberg table | 26 ms, 24 ms | 349 ms, 92 ms |

The cost grows with the rows in the partitions that are left, so on billions of unpartitioned rows a short query becomes a scan of one column. Tables that Crossdock has loaded or written since a3f88f76 pay nothing.
Another tool's equality delete now applies to every older file of its partition, so all of those must be rewritten before it goes.

**Summaries and paths.** A list's false summary of partitions hid a manifest, and a position delete's false range of paths brought rows back. Now a summary rules out only a manifest that Crossdock wrote.
The others are read, and let go at once if no file's partition fits. The coordinator reads each of another program's position delete files, and caches the true range with the manifest.
Ignoring the range was rejected: with a delete file for each data file, the work would grow with the square of a partition's files.
The cost, not measured, is a read of every such manifest and delete file whenever the cache lacks it. `tests/test_unchecked_manifests.py` has the tests.

**What is left.** The partition that a manifest gives a file is believed. [A summary in another program's list](../unproven-input.md) no longer is.

**Test.** `tests/test_unchecked_bounds.py`. Equality deletes have no test with false bounds.

**Found by** the review of the manual's known issues at a3f88f76.
