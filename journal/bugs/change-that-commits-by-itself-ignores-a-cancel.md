# `CALL` and changes to users and locations ignore a cancel while they wait for a store

Hang. Fixed.

**How it showed.** With a second store paused, `CALL expire_versions`, `CREATE USER` and `GRANT` of a role outlasted both a cancel and `statement_timeout`,
and took effect when the store was back. Describing a statement outlasted `statement_timeout`.

**Cause.** Only a transaction's commit knew whether it had joined a write of the root, and so whether it could still be dropped. These statements commit by themselves.

**Fix.** `catalog/src/root_driver/interruption.rs` now knows that for any change, and they all run under it. A description has the statement's time limit.

**Cost.** A `register_table` that is stopped may leave one unread file of metadata, as one that is refused at the last moment does.

**Test.** `tests/test_cancel.py::test_a_change_that_commits_by_itself_or_a_description_can_be_stopped_while_it_waits_for_a_store`.

**Found by** a tester of the core.
