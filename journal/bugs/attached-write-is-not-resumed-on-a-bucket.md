# On a bucket, a write to another catalog cannot be resumed

Outage (j2n). Partly fixed.

**How it showed.** The error after SIGTERM advised `RESUME QUERY`, which gave 42704.

**Cause.** A bucket never shows that it was put back from a backup. So its root cannot prove that a write outside the cluster has not committed, and no such write was inherited.

**Fix.** The write's record has the state of its table. `RESUME QUERY` goes on if the table is still in that state, which is proof enough. It writes to a new folder, since the old one may be another cluster's.

**What is left.** A table that has had any commit since gives 42704, and so does a write that creates its table. Looking for our snapshot would not do: it may have expired, or its table may have been renamed.

**Cost.** The files are written again.

**Test.** `tests/test_attached_resumption.py`.

**Found by** the outside test of attached catalogs and files at dbe78dcf.
