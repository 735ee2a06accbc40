# A committed `REVOKE` missed an attached table that had been renamed

Hole (m2a). Fixed.

**How it showed.** A transaction revoked the last grant on a table without an owner, and another session renamed the table. The commit succeeded, and the user went on reading it.

**Cause.** A list of rights that already is as a transaction wants it was no conflict. The rename had emptied the old name's list.

**Fix.** A revocation in an attached catalog commits only if the list is as it found it.

**Cost.** Two equal revocations there that overlap now conflict (40001), as different ones did before.

**Test.** `tests/test_pending_rights.py::test_a_revocation_does_not_commit_once_its_table_has_been_renamed`

**Found by** the outside test of 8ec91400.
