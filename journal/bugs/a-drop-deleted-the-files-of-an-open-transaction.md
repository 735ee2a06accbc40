# Dropping a table deleted the files that an open transaction had written to it

Broken promise. Fixed.

**How it showed.** A `REPEATABLE READ` transaction inserted rows, another session replaced the table, and the transaction's next read gave
XX001. The comparison of interleaved transactions found it.

**Cause.** The drop marks the table's open writes as abandoned, and the sweeper deleted those without asking whether their writers were
alive.

**Fix.** The sweeper leaves a folder alone while it has a writer, as it does for a cursor's.

**Test.** `tests/test_transactions.py::test_a_transaction_can_read_its_own_rows_in_a_table_that_another_has_dropped`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
