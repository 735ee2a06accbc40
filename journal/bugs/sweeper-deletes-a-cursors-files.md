# The sweeper deletes files that a cursor is reading

Broken promise. Fixed.

**How it showed.** A held cursor over its transaction's own rows gave XX001 after a `DROP TABLE`, or a `DELETE` of some of them.

**Cause.** The cursor holds the folders' writers, but the sweeper asked about writers only before the commit.

**Fix.** It leaves a folder, a dropped table and expired versions alone while such a writer lives.

**Test.** `tests/test_iceberg_commits.py::test_a_cursor_over_a_transactions_own_rows_keeps_its_files`

**Found by** the outside review of 5eb2023.
