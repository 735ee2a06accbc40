# After a restore into a bucket, erased rows stay in later files

Broken erasure (h3d, k4e). A first fix was undone, since it [lost data](expiry-deletes-a-live-write.md).

**How it showed.** Back up, `UPDATE`, restore, `DELETE`, `expire_versions`. The row stayed in the file of the `UPDATE` that was given up.

**Cause.** The sweeper looks only where the root points, and the restored root had never heard of that write.

**Attempt** (0af61960). In a cluster that had ever started from a backup, the first expiry of each table under each coordinator listed the table. It deleted a write's folder if the root did not list it,
no version and no logged metadata needed any listed file in it, and no other expiry of the table was pending. Sweeping at the restore was rejected: a restore may be a mistake, and a late worker may yet say so.

**Why it failed.** It took what a listing lacked for proof, so one incomplete listing cost a live write. It also missed a table with one version, where nothing expires (k4e),
tables that were made after the backup, and other tools' later files. A leak is better than a loss.

**Fix.** `expire_versions` [fails, and names the folders](../writes-that-a-restore-gave-up.md). Tables that were made after the backup still keep their files.

**Test.** `tests/test_erasure_after_restores.py`, and an expected failure in `tests/known_issues/test_open_restores.py`.

**Found by** the outside test of disks and operators' mistakes at b27f5502.
