# A bucket that is put back still deletes another party's files, with `--standby` or an old folder

Lost data. Fixed.

**How it showed.** The cluster's bucket was put back to a time when an export and an `INSERT` into an attached table were under way. Both had been acknowledged since. The next coordinator deleted their files.

**Cause.** [The earlier fix](backup-on-new-machines-deletes-files-of-another-party.md) trusted a bucket's root if the coordinator remembered the cluster. A standby takes that memory from the bucket's own lease, and a folder may be as old as the bucket.

**Fix.** On a bucket, every takeover allows that the writes under way may have been completed.

**Cost.** There, a write to another catalog that a coordinator's death interrupts leaves its files, unread. An interrupted export is judged by its folder, which can hold up the takeover for 30 s.

**Test.** `tests/test_exports.py::test_a_bucket_that_is_put_back_with_its_coordinators_folder_deletes_no_finished_export`

**Found by** a tester of an earlier fix.
