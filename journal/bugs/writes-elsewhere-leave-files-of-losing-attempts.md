# Writes outside the cluster leave the files and uploads of losing attempts

Broken promise. Fixed.

**How it showed.** An `INSERT` into another catalog that succeeded left what a retried task had written, and a manifest list for each
race that it had lost. A worker that was killed left its multipart upload open, there and in an export's bucket.

**Cause.** The write's record was erased before the commit, and uploads were listed only in the cluster's own store.

**Fix.** The record now names the write's manifests. Data files in its folder that they leave out are waste whether or not the commit
lands, and are deleted for an hour. Uploads in the folder are aborted. The other lists go once the catalog has named the one that it took.

**Cost.** Each such insert's folder is listed about 20 times in the next hour. The record has a new member, `manifests`.

**Test.** `tests/test_attached_faults.py::test_an_insert_that_succeeds_leaves_no_file_of_a_losing_attempt_or_a_lost_race`,
`tests/test_exports.py::test_an_export_leaves_no_unfinished_upload`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
