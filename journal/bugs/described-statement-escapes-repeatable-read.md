# `REPEATABLE READ` sees later changes outside the cluster if its second statement is described first

Wrong answer. Fixed.

**How it showed.** After `SELECT 1`, a query with a parameter of no type saw rows that another session had since put into an attached table or a file.

**Cause.** The snapshot counted as an earlier statement's only once the second statement ran. A description comes before that, and pinned the table as it was then.

**Fix.** It counts as such from the end of the statement that took it.

**Test.** `tests/test_file_values.py::test_a_statement_that_is_described_first_meets_the_same_conflict_as_any_other`

**Found by** a tester of an earlier fix.
