# On a bucket, a write to another catalog cannot be resumed

Outage (j2n). Partly fixed.

**How it showed.** The error after SIGTERM advised `RESUME QUERY`, which gave 42704.

**Cause.** A bucket never shows that it was put back from a backup. So its root cannot prove that a write outside the cluster has not committed, and no such write was inherited.

**Fix.** The write's record has the state of its table. `RESUME QUERY` goes on if the table is still in that state, which is proof enough. It writes to a new folder, since the old one may be another cluster's.

That still refused a table with any other writer. Now the ids of a statement's snapshots begin with a mark, which is in the record too (`sources/write_traces.rs`).
A table with the same UUID, every sequence number since, and no such snapshot is proof as well. One snapshot id would not do as the mark:
since the backup, the statement may have been resumed, or have started over after a conflict, and committed under another.

**What is left.** A write gives 42704 if a snapshot since its start has expired, if its table has format version 1 and has changed, or if it creates its table.
An absent table may have been created and renamed. `tests/known_issues/test_open_attached.py` has that case.

**Cost.** The files are written again.

**Test.** `tests/test_attached_resumption.py`.

**Found by** the outside test of attached catalogs and files at dbe78dcf.
