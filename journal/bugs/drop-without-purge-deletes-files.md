# A drop through the Iceberg catalog deletes the files though no purge was asked for

Lost data. Fixed.

**How it showed.** It was found by reading. Whoever moved a table to another catalog and dropped it here lost its files.

**Cause.** `purgeRequested` was ignored.

**Fix.** Without it the files stay, and the table can be registered again from its last metadata file.

**Cost.** Spark's and PyIceberg's plain drop no longer frees space. Purge the table, or drop it in SQL.

**Test.** `tests/test_iceberg_commits.py::test_a_drop_deletes_the_files_only_if_it_asks_for_a_purge`
