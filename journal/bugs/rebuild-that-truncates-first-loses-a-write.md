# A rebuild that empties its table first loses a concurrent write (k5c)

**Found by** the test of the fixes to attached catalogs at bd3c2388.

**How it showed.** After `BEGIN`, another session inserted a row. `TRUNCATE t; INSERT INTO t SELECT * FROM t FOR TIMESTAMP AS OF now()` committed without it.

**Cause.** The read was marked as out of date, but only a later `TRUNCATE` looked at the mark.

**Fix.** `TRUNCATE`, `INSERT OVERWRITE` and a `DELETE` without a condition are noted, and such a read then fails at once. A `DELETE` with a condition is not noted, or no row of a busy table could be repaired.

**Cost.** An attached table has been emptied for good by then. A retry would copy the empty table, so the error is not 40001, and names the last full version.
Failing the `TRUNCATE` itself would have refused ordinary transactions that read no version.

**Test.** `tests/test_rebuilds_from_versions.py`, for [the rule that has replaced this fix](../revisions-decide.md).

This rule went by syntax, and [has been replaced](rebuild-that-deletes-first-loses-a-write.md).
