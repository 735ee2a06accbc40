# A conflict invites the client to repeat an export or an attached insert that has landed

Broken promise. Fixed.

**How it showed.** A transaction inserted into an attached table, updated one of ours, and lost to another writer. It got 40001 and "Nothing was changed",
so the client ran it again, and the attached table had the rows twice.

**Cause.** Only `ROLLBACK` looked at whether some statement had committed by itself.

**Fix.** In such a transaction a conflict, at a statement or at the commit, gives `ROLLBACK`'s error, 0A000, with the conflict's message in front.

**Test.** `tests/test_exports.py::test_a_conflict_after_an_export_does_not_invite_a_retry`.

**Found by** a tester of the clients.
