# `now()` moved within a transaction

Lost data. Fixed.

**How it showed.** Archiving the rows with `due < now()` and then deleting them, in one transaction, deleted rows that had not been copied.
`DEFAULT now()` differed from `now()` in one statement.

**Cause.** The clock was read for each binding.

**Fix.** A block keeps the time of its first statement, and a statement keeps its own for `statement_timestamp()`.

**Test.** `tests/test_transactions.py::test_now_is_the_time_of_the_transaction`

**Found by** the outside review of 5eb2023.
