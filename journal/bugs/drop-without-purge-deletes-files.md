# A drop through the Iceberg catalog deletes the files at once, though no purge was asked for

Lost data. Fixed.

**How it showed.** It was found by reading. A table that was dropped by mistake, or in order to move it, could not be registered again.

**Cause.** `purgeRequested` was ignored.

**Fix.** Without it the files stay for an hour, like all that another tool's commit lets go of. Meanwhile the table can be registered
again from its last metadata file. Keeping them for ever was tried first. But a plain drop is what Spark and PyIceberg send, a dropped
table is promised to leave no file, and nothing could list or free those folders. Whoever moves a table must copy its files.

**Cost.** Such a drop frees its space an hour later. The root has a new kind of chore, `unregistered`.

**Test.** `tests/test_iceberg_commits.py::test_a_drop_deletes_the_files_at_once_only_if_it_asks_for_a_purge`,
`tests/test_iceberg_commits.py::test_a_table_that_is_dropped_without_a_purge_leaves_no_file_after_an_hour`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
