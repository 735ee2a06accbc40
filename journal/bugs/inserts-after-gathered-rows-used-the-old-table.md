# After `INSERT ... VALUES` in a transaction, later inserts used the table as it had been

Lost data. Fixed.

**How it showed.** If another session changed the columns, values went into the wrong ones. If it gave the name to a new table, rows went to
the old one.

**Cause.** Gathered rows kept their table by name, and a draft took files that were made for another layout.

**Fix.** Every insert looks its table up, and gathered rows are written out if it is no longer the same. A draft refuses files of another
layout. Defaults are bound for each statement.

**Cost.** Each statement of a batch looks up its table and binds the defaults that it uses.

**Test.** `tests/test_transactions.py::test_an_insert_after_gathered_rows_sees_that_the_columns_have_changed`,
`tests/test_transactions.py::test_no_insert_goes_to_a_table_whose_name_has_passed_to_another`

**Found by** the outside review of 5eb2023.
