# A transaction commits without its deletions from an attached table (n1a)

**Found by** the outside test of [the attempt at k8b](refused-refill-leaves-an-attached-table-empty.md), which caused it.

**How it showed.** After two `DELETE`s and a `SAVEPOINT`, a copy of an earlier version failed with 25001. `ROLLBACK TO` and `COMMIT` succeeded, and the deleted rows were back.

**Cause.** The refused statement moved the table back to before deletions that had been confirmed, and the transaction could go on.

**Fix.** Nothing is undone. The error names the version that has the rows.

**Cost.** k8b is open again.

**Test.** `tests/test_rebuilds_from_versions.py`, for [the rule that has replaced this fix](../revisions-decide.md).
