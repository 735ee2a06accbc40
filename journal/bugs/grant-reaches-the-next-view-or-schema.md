# A pending grant reached the next view or schema of that name

Hole (m2b). Fixed.

**How it showed.** A transaction granted `SELECT` on an attached view or on one of our own schemas. Another session dropped that and created another. The commit opened the new one.

**Cause.** Only our own relations were bound to a change of rights. For the others, an equal list passed for the same object.

**Fix.** Their lists get a random UUID whenever they take a name, in the field that attached tables have. So the lists differ, and the commit fails with 40001.
Binding an attached view as our own are would have failed a transaction that grants on a view and then replaces its query, since that commits by itself.

**Cost.** About 50 bytes in the root for each.

**Test.** `tests/test_pending_rights.py::test_a_grant_does_not_reach_the_next_holder_of_a_name`

**Found by** the outside test of 8ec91400.
