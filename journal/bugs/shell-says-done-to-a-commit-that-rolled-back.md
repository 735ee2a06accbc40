# The shell says "Done" to a `COMMIT` that rolled back, and drops warnings

Lost data. Fixed.

**How it showed.** After an error in a transaction, `COMMIT` answered "Done". Leaving the pager aborted the transaction with no
error at any point. `COPY TO STDOUT` gave "unexpected message".

**Cause.** The client library hides a command's tag and the state of the transaction, and we threw its notices away.

**Fix.** The command line has a small client of its own for the simple query protocol. The shell says "Rolled back", shows the
state in its prompt, and prints warnings. Inside a transaction, leaving the pager lets the query finish, and the shell no longer
reads the catalog for completion there.

**Test.** `tests/test_shell.py::test_a_commit_that_was_a_rollback_says_so` and `test_leaving_the_pager_keeps_the_transaction`

**Found by** the outside review of 5eb2023.
