# `CALL expire_versions` in a transaction expired another table

Lost data. Fixed.

**How it showed.** After a swap of names it destroyed the history of the table that had had the name.

**Cause.** The name was resolved in the transaction, and then used in the committed catalog.

**Fix.** The transaction finds the table's folder, and the expiry checks that it has that table.

**Test.** `tests/test_transactions.py::test_expiry_acts_on_the_table_that_a_name_means_in_the_transaction`

**Found by** the outside review of 5eb2023.
