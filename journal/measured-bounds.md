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
