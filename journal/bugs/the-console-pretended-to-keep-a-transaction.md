# The console accepted `BEGIN` and `ROLLBACK`, and had no transaction

Lost data. Fixed.

**How it showed.** `BEGIN`, `DELETE` and `ROLLBACK` as three runs all succeeded, and the rows were gone. `BEGIN; INSERT ...` answered
`INSERT 0 1` and saved nothing. `SET` was forgotten likewise.

**Cause.** Each request has a session of its own, which was dropped without a word.

**Fix.** A request that would end inside a block, or with a statement that only bears on later ones, is refused before any of it runs.
That holds also if a `COMMIT` follows the statement, and, over Flight SQL too, for a table that is temporary only by its name, `pg_temp.t`.

**Test.** `tests/test_transactions.py::test_the_console_refuses_what_it_would_forget_before_the_next_run`

**Found by** the outside review of 5eb2023.
