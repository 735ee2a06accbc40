# A conflict in a description invites a retry after an export has landed

Broken promise. Fixed.

**How it showed.** A transaction inserted into an attached table, and got 40001 when its next statement was described. The client's retry inserted the row again.

**Cause.** Only the errors of statements that ran, and of commits, were changed into one that forbids a retry.

**Fix.** So are those of descriptions.

**Test.** `tests/test_file_values.py::test_a_statement_that_is_described_first_meets_the_same_conflict_as_any_other`

**Found by** a tester of an earlier fix.
