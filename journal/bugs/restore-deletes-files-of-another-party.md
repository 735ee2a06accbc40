# Restoring a backup deletes files that were committed to another party's table

Lost data. Fixed.

**How it showed.** A store's disk was copied while an `INSERT` into an attached table was under way. The insert was acknowledged. After a restore from
that copy its files were deleted, and the table was unreadable for everyone. A finished export went the same way.

**Cause.** The root lists the writes outside the cluster whose files are to be deleted unless they finish. An old root does not know that they did.

**Fix.** A restore forgets that list. It gives up the cluster's own later writes, and nobody else's.

**Cost.** If such a write had failed, and had not been cleaned up by the time of the restore, its files stay,
and queries read those of an export.

**Test.** `tests/test_attached_faults.py::test_restoring_a_backup_from_during_an_insert_deletes_none_of_its_files`
