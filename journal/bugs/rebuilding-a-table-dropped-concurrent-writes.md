# Rebuilding a table from itself dropped writes that were acknowledged meanwhile

Lost data. Fixed.

**How it showed.** `CREATE OR REPLACE TABLE t AS SELECT ... FROM t` and a concurrent `INSERT` both succeeded, and the row was gone. So with
a copy that takes the table's name, and with values that are moved to a new column before the old one is dropped or renamed.

**Cause.** A drop conflicted only with a change of names, never with a write.

**Fix.** A transaction notes the first version that it reads of each table. If it drops such a table or one of its columns, or gives the
name of either to another, it commits only if that version is still current. A statement that stands alone is run again.
The other way round, a write conflicts if the name that it was sent to has passed to another table.

**Cost.** A table that is written to more often than it takes to copy cannot be rebuilt from itself: after 20 tries the statement fails with
40001.

**Test.** `tests/test_transactions.py::test_the_second_of_two_transactions_that_conflict_changes_nothing`,
`tests/test_transactions.py::test_interleaved_transactions_lose_no_write`

**Found by** the outside review of 5eb2023.
