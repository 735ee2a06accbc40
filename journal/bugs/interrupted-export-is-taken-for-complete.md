# After a crash of store and coordinator, a part of an export is taken for the whole

Wrong answer. Partly fixed.

**How it showed.** Three of an export's four files had been published. After the restart, queries read 75 of 100 rows for good, if the export's bucket was away just then, or if another export had meanwhile added to the folder.

**Cause.** [Such an export is judged by its folder](backup-on-new-machines-deletes-files-of-another-party.md). That was tried once, and an error counted as completion. So did any later `_SUCCESS`.

**Fix.** The cleaner tries until it can read the folder, and until then a query that meets the export's files fails. `_SUCCESS` does not count if another export has added files since this one's were written.
A location that is no longer writable still serves to judge the export.

**What is left.** An earlier export to the same folder stalls between its last file and its `_SUCCESS`, and writes that just before the crash. The folder then looks as it would
if the later export had completed after a backup, and had failed to empty its hidden folder. We keep the files, since deleting them in that case would lose an acknowledged export.
A mark that names its export would tell them apart, but other programs expect `_SUCCESS` to be empty, and that was not built.

**Cost.** After the bucket is back, such queries may fail for half as long as it was away. An export that was completed after a backup, could not empty its hidden folder and was followed by another is taken for failed.

**Test.** `tests/test_exports.py::test_an_export_during_which_the_store_and_the_coordinator_stop_is_not_taken_for_complete` and the test after it.
What is left is in `tests/known_issues/test_lake.py`.

**Found by** a tester of an earlier fix.
