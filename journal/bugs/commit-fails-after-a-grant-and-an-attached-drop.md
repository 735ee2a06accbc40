# `COMMIT` fails after a `GRANT` on an attached table and its `DROP` (k8d)

**Found by** the outside test of [the fix of k5e](revoke-on-all-tables-misses-a-renamed-one.md).

**How it showed.** The drop stayed, and the grants on the other tables were lost.

**Cause.** The drop ends the table's rights in a commit of its own. The pending grant then conflicted with that.

**Fix.** The transaction discards its changes to the rights of a table or view that it drops there. Its commit no longer needs that the user owns it.
No savepoint can bring them back, since a rollback past the drop fails the transaction.

**Test.** `tests/test_grants_beside_attached_changes.py::test_a_grant_goes_with_what_its_transaction_drops`.
