# The coordinator kept the manifests of uncommitted changes

Leak. Fixed.

**How it showed.** An hour of `benchmarks/soak.py` failed, since the coordinator grew by about 3 MiB a minute, from 452 to 520 MiB.

**Cause.** A transaction reads its own changes through a preview, whose manifests are written only to memory. They are decoded into the same cache as all others.
Entries left that cache when their file was deleted, and these files never are. So they stayed until the cache was full, at up to 1 GiB.
The soak's `CREATE TEMPORARY TABLE copy AS ...; DROP TABLE copy` makes one such preview after every 20 writes.

**How it was found.** Writes alone made the live heap grow. jemalloc's heap profile (`--features tikv-jemalloc-sys/profiling`) put nearly all of it under `Manifest::decode`.
These are the manifests that were left after 40 statements on a table of 200 text columns:

| Statement | MiB |
|---|---|
| `INSERT` and `ROLLBACK` | 0.5 |
| `DELETE` | 1.7 |
| `UPDATE`, read the table, `COMMIT` | 13 |
| Create and drop a temporary copy | 14 |

**Wrong guesses.** The audit trail's unmerged events and the folders that are watched for late files grow too, but stop at about 16 and 10 MiB.

**Fix.** When a buffer of writes is dropped, the files that it never sent count as deleted for the caches. That covers attached tables, and commits that fail before they are stored.

**Cost.** One more cause for the pass over the caches' keys, which runs at most every 2 s.

**Test.** `no_manifest_of_uncommitted_changes_outlasts_its_readers`

**Found by** our own soak.
