# A transaction was told that its new column does not exist, where a conflict was due

Broken promise. Fixed.

**How it showed.** `ADD COLUMN c; UPDATE t SET c = w` got 42703 if another session replaced `t` in between. Clients repeat a
transaction only after 40001.

**Cause.** The new column belonged to the old table, and under `READ COMMITTED` the next statement found the new one.

**Fix.** Before each statement, every table that the transaction has altered must still have its name in that statement's snapshot.

**Test.** `tests/test_transactions.py::test_a_new_column_is_not_reported_missing_when_its_table_has_lost_its_name`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
