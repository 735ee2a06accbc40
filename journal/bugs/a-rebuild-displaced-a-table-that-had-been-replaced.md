# A rebuild lost acknowledged inserts if the table had been replaced meanwhile

Lost data. Fixed.

**How it showed.** One transaction copied `t`. Another session replaced `t` and inserted a row. The first then dropped `t`, gave its
copy the name, and committed, and the row was gone. Two nightly rebuilds that overlap are enough.

**Cause.** Reads were noted by table, not by name. Under `READ COMMITTED` the `DROP` found the new table, which had never been read,
so the commit had nothing to compare.

**Fix.** A transaction also notes which table or view each name meant when it first read it. If the name means something else now, any
statement that drops, creates, renames or alters it, or removes rows from it, fails with 40001. Reads and appends go on. PostgreSQL
prevents the same histories with the lock that a read takes.

**Cost.** Such a transaction has to be repeated even if it made no use of what it read.

**Test.** `tests/test_transactions.py::test_a_copy_does_not_displace_a_table_that_has_taken_the_name_of_its_source`,
`tests/test_transactions.py::test_a_copy_of_a_view_does_not_displace_a_table_that_has_taken_its_name`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
