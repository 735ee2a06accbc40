# A column that a transaction added and filled was null after the commit

Lost data. Fixed.

**How it showed.** Another session had added and dropped a column meanwhile.

**Cause.** The table had the same columns as before, so the draft applied, and its new column got another field id than its files had.

**Fix.** A draft that adds columns conflicts unless the table's last field id is the same too.

**Test.** `tests/test_transactions.py::test_the_second_of_two_transactions_that_conflict_changes_nothing`

**Found by** the outside review of 5eb2023.
