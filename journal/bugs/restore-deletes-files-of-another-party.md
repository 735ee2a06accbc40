# Restoring a backup deletes files that were committed to another party's table

Lost data. Fixed.

**How it showed.** A store's disk was copied while an `INSERT` into an attached table was under way. The insert was acknowledged. After a restore from
that copy its files were deleted, and the table was unreadable for everyone. A finished export went the same way.

**Cause.** The root lists the writes outside the cluster whose files are to be deleted unless they finish. An old root does not know that they did.

**Fix.** A restore gives up the cluster's own later writes, and nobody else's. At first it forgot that list, so a failed export's files stayed and were read, and half-made tables stayed too.
Now it keeps what is waste either way: the records of writes that had ended, hidden folders, losing attempts and temporary names. Before the first query, each export that was under way is judged by its
folder. It has failed if its hidden folder is not empty and it has a file that is newer than any `_SUCCESS`.

**Cost.** The files of a write to another catalog that was under way, and failed later, stay unread if they had not been cleaned up by the time of the restore.

**Test.** `tests/test_attached_faults.py::test_restoring_a_backup_from_during_an_insert_deletes_none_of_its_files` and the test after it, and
`tests/test_exports.py::test_an_export_that_was_under_way_in_a_backup_is_read_whole_or_not_at_all`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
