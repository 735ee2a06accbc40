# The next statement reads a failed change of an attached table

Wrong answer. Fixed.

**How it showed.** `RENAME c TO a` was refused at its commit, yet the session's next query returned the values of a dropped column `a`.
After a refused `UPDATE`, the next query tried to read that statement's files. Other sessions, and the table itself, were right.

**Cause.** A session reads its draft of an attached table through a weak reference, which should end with the statement.
The background task that records a failed write's files kept the table alive until the store had answered, only to name its folder in a warning.

**Fix.** The task gets a copy of the folder's name, and the table is dropped before the client is told of the failure.

**Test.** `tests/test_attached_changes.py::test_the_next_statement_does_not_see_a_change_whose_commit_was_refused`

**Found by** a developer, running a tester's scripts again after a fix.
