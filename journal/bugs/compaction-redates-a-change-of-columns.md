# A compaction stops a version with other columns from being put back (k5i)

**Found by** the test of the fixes to attached catalogs at bd3c2388.

**How it showed.** `INSERT OVERWRITE` from an early version gave 40001 after a concurrent `OPTIMIZE`, though the columns had changed before `BEGIN`.

**Cause.** The change of columns was dated by the table's last commit of any kind.

**Fix.** The cluster's tables record that date. For an attached table it is that of the last commit before the snapshots which have the present columns.

**Cost.** None. In an attached table that has no such snapshot yet, a change of properties still counts.

**Test.** `tests/test_rebuilds_from_versions.py`, for [the rule that has replaced this fix](../revisions-decide.md).
