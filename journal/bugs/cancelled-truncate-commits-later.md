# A change that waits for a store ignores a cancel, and commits when the store is back

Hang. Fixed.

**How it showed.** With a second store paused, `TRUNCATE`, `ALTER TABLE`, `CREATE VIEW` and their kin outlasted both a cancel and `statement_timeout`,
and then took effect. With any store paused, so did whatever followed `INSERT ... VALUES` in a transaction, be it a `SELECT`.

**Cause.** A cancel reached only a statement's queries. Reading a table's metadata, writing out gathered rows and writing a commit's metadata are none.

**Fix.** Those steps end at a cancel or a timeout too. Only the change of the root is seen through.
At first so were the waits just before it, for the second store and behind other commits, and a `DROP` or a rename still landed. A commit can now be stopped until it joins a write of the root.

**Cost.** `statement_timeout` now also counts the time in which a commit writes its files.

**Test.** `tests/test_cancel.py::test_a_change_that_waits_for_a_store_outside_any_query_can_be_stopped_and_changes_nothing`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
