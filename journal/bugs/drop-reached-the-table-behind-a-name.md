# `DROP TABLE t, t` dropped a temporary table, and then the table that it hid

Lost data. Fixed.

**How it showed.** A list that repeated a name also dropped the next table of that name on the search path.

**Cause.** Each name was resolved after the one before had been dropped.

**Fix.** All are resolved first, as in PostgreSQL.

**Test.** `tests/test_transactions.py::test_a_drop_that_names_a_temporary_table_twice_leaves_the_table_that_it_hid`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
