# After a restore into a bucket, erased rows stay in later files

Broken erasure (h3d). Fixed for our own writes to the backup's tables.

**How it showed.** Back up, `UPDATE`, restore, `DELETE`, `expire_versions`. The row stayed in the file of the `UPDATE` that was given up.

**Cause.** The sweeper looks only where the root points, and the restored root had never heard of that write.

**Fix.** In a cluster that has ever started from a backup, the first expiry of each table under each coordinator lists the table. It deletes a write's folder if the root does not list it,
no version and no logged metadata needs any file in it, and no other expiry of the table is pending. Sweeping at the restore was rejected: a restore may be a mistake, and a late worker may yet say so.

**Left.** Other tools' later files cannot be told from those of a write that is under way. Tables that were made after the backup keep their folders, since no erasure names them.

**Cost.** That listing, and one read of the table's manifests.

**Test.** `test_an_erasure_reaches_the_writes_that_a_restore_gave_up` in `tests/test_bucket_restores.py`.

**Found by** the outside test of disks and operators' mistakes at b27f5502.
