# After a lost connection, the shell runs the next statement outside its transaction

Lost data. Fixed.

**How it showed.** `BEGIN`, a restart of the coordinator, `DELETE` and `ROLLBACK` left the table empty. A `COMMIT` of a lost
transaction answered "Done".

**Cause.** The shell reconnected and went on. It did not know whether a transaction was open.

**Fix.** The input that finds the connection lost fails, since it may also rely on settings. If a transaction was open, every
statement is refused until the user ends it, so the rest of a pasted script cannot run either.

**Test.** `tests/test_shell.py::test_nothing_that_was_typed_for_a_lost_connection_runs_on_the_next`

**Found by** the outside review of 5eb2023.
