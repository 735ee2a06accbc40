# A `TRUNCATE` that `ROLLBACK TO` has undone still causes 40001

**Found by** an outside test, which saw it once.

**How it showed.** A later read of a version failed, if the transaction had another change to that table and someone else had written to it.

**Cause.** The emptying was noted with the transaction's reads, which outlast a savepoint.

**Fix.** [The note](rebuild-that-deletes-first-loses-a-write.md) is part of the table's draft.

**Test.** `tests/test_rebuilds_from_versions.py::test_a_truncation_that_was_rolled_back_causes_no_conflict`.
