# Concurrent `DROP TABLE IF EXISTS` fails with 40001 (k5f)

**Found by** the test of the fixes to attached catalogs at bd3c2388.

**How it showed.** On SeaweedFS, 4 of 32 such statements failed with "table changed during rename".

**Cause.** Each sent its own rename. A loser was expected to get 404, and got 409.

**Fix.** Only one statement at a time records a rename of a table. The others wait for it, and look again. A 409 for a table that has gone counts as 404, since the rival may be another engine.

**Cost.** If the first statement fails, a rival that raced with it gets 40001.

**Test.** `test_several_sessions_can_drop_a_table_if_it_exists` and `test_a_table_that_goes_away_during_its_rename_counts_as_missing` in `tests/test_attached_names.py`.
