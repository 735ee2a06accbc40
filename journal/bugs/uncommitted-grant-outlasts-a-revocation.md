# A grant that is never committed outlasts a revocation

Security hole. Fixed.

**How it showed.** A member of a table's owning role ran `BEGIN; GRANT SELECT ON t TO me`, lost the role, and went on reading the table, new rows
included, for as long as the transaction stayed open. A demoted administrator kept every table and the audit trail that way. Nobody else can see such
a grant.

**Cause.** A transaction's own lists of rights count for its statements, but whether the user still may change them was asked only by `COMMIT`.

**Fix.** A transaction that has changed a list asks before each statement what its commit would ask.

**Test.** `tests/clients/test_rights.py::test_a_grant_that_is_never_committed_does_not_outlast_a_revocation`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
