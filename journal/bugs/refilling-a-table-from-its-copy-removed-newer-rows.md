# Refilling a table from its copy removed rows that were inserted meanwhile

Lost data. Fixed.

**How it showed.** It was found by reading. A transaction copies `t`, another inserts a row, and the first then truncates or overwrites
`t` and fills it from the copy. Under `READ COMMITTED` both succeeded, and the row was gone. PostgreSQL allows that, but we promise that a
table which is rebuilt from itself loses no write.

**Cause.** Only a drop of a table or a column was compared with the version that the transaction had read.

**Fix.** `TRUNCATE` and `INSERT OVERWRITE` fail with 40001 if their snapshot has another version of the table than the transaction first
read. Rows that are appended after that snapshot stay, as before. A `DELETE` still removes whatever matches in its own snapshot.

**Cost.** Such a transaction has to be repeated even if it made no use of what it read.

**Test.** `tests/test_transactions.py::test_refilling_a_table_from_its_copy_removes_no_row_that_came_after_the_copy`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
