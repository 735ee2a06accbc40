# On S3, a late delete takes an expired file that was restored under its old name

Lost data. Open.

**How it showed.** The request to delete an expired file got no answer, and its repeat succeeded. The file was put back, byte for byte, and another tool added it to the table again. Then the first request arrived.

**Cause.** The root lists the names for which a delete may be on its way, but not those with a UUID, which no writer chooses twice. Someone who restores a file does.

**Fix.** None has been tried. Listing every name would do, at two more commits for each 256 files that expire, and with a root that grows for good by each delete that goes unanswered. Until then, restore a file under a new name.

**Test.** `tests/known_issues/test_disks.py::test_a_late_delete_on_s3_spares_an_expired_file_that_was_restored`
