# A commit that waits over 30 s for a store gives its tables several dates

Wrong answer. Fixed.

**How it showed.** After a store's pause of 45 s, `FOR TIMESTAMP AS OF` showed two of a transaction's eight tables changed.

**Cause.** Iceberg refuses a snapshot that is dated a minute before its metadata's last change. So each table's date was moved up to 30 s before the present, whether or not its metadata had changed.

**Fix.** A date is moved only if Iceberg would refuse it. That is still so if the transaction also creates or alters the table, and has by then been committing for a minute.

**Test.** `tests/test_clocks.py::test_a_commit_that_waits_over_a_minute_after_a_jump_gives_its_tables_one_date`

**Found by** a tester of the core.
