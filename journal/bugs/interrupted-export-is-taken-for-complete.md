# After a crash of store and coordinator, a part of an export is taken for the whole

Wrong answer. Fixed.

**How it showed.** Three of an export's four files had been published. After the restart, queries read 75 of 100 rows for good, if the export's bucket was away just then, or if another export had meanwhile added to the folder.

**Cause.** [Such an export is judged by its folder](backup-on-new-machines-deletes-files-of-another-party.md). That was tried once, and an error counted as completion. So did any later `_SUCCESS`.

**Fix.** The cleaner tries until it can read the folder, and until then a query that meets the export's files fails. `_SUCCESS` does not count if another export has added files since this one's were written.

**Cost.** After the bucket is back, such queries may fail for half as long as it was away. An export that was completed after a backup, could not empty its hidden folder and was followed by another is taken for failed.

**Test.** `tests/test_exports.py::test_an_export_during_which_the_store_and_the_coordinator_stop_is_not_taken_for_complete`

**Found by** a tester of an earlier fix.
