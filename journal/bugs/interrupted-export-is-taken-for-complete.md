# After a crash, a part of an export is taken for the whole

Wrong answer. Fixed.

**How it showed.** Three of an export's four files had been published when store and coordinator stopped, or on S3 the coordinator alone. Queries then read 75 of 100 rows for good: if the export's bucket was away
at the restart or its location no longer writable, if the copies landed late, or if another export wrote `_SUCCESS` at about that time.

**Cause.** [Such an export is judged by its folder](backup-on-new-machines-deletes-files-of-another-party.md). That was tried once, and an error counted as completion. It went by the dates of the files and of `_SUCCESS`.

**Fix.** The cleaner tries until it can read the folder, and until then a query that meets the export's files fails. An export puts a marker in its hidden folder before it publishes
its first file, and [another after the last](restore-drill-deletes-an-export.md). One that an earlier version began has none, and an older `_SUCCESS` was at first taken for its own. Now that counts only if it is no older
than the export's files, and if those are as many as the hidden ones, counting one attempt of each task.
A first fix compared more dates, and a tester found four ways round it. A second took an export that had published nothing for failed, and a tester had a restore drill delete it once the live cluster had finished it.

**Cost.** Two more small writes for each export to a folder. After the bucket is back, queries of such a folder may fail for half as long as it was away.

**Test.** `tests/test_exports.py::test_an_export_during_which_the_store_and_the_coordinator_stop_is_not_taken_for_complete` and the five tests after it

**Found by** a tester of an earlier fix.
