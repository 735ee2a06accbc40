# Undoing a rollback does not conflict with an open `MERGE`

Wrong answer. Fixed.

**How it showed.** A `MERGE` inserted a key, and the table was rolled back. A second `MERGE` inserted the key in an open transaction.
`rollback_to_version` then brought the first one back, the second committed, and the key was there twice.

**Cause.** Two `MERGE`s conflict by their sequence numbers, and a snapshot that returns keeps its old number.
Rollbacks have a mark of their own, but it was renewed only if the new snapshot did not descend from the current one.

**Fix.** The mark is also renewed whenever one of our snapshots returns to the main branch, whoever moves it.
Counting every move to an existing snapshot was rejected: another tool that fast-forwards the table to its own branch is like any other writer.

**Cost.** An open transaction that has changed the table's rows gets 40001, as it does after a rollback.

**Test.** `test_undoing_a_rollback_conflicts_with_an_open_merge` in `tests/test_merge_on_read.py`.

**Found by** the outside test of the core at dbe78dcf.
