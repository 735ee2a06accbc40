# Setting `keep_versions` turns on the compaction of another tool's table

Broken promise. Fixed.

**How it showed.** PyIceberg created a table, and SQL set `keep_versions`. Maintenance then compacted it (tb14).

**Cause.** That property was the proof that we had created a table. And another tool's write was forgotten as soon as its snapshot expired.

**Fix.** `table-format/src/origin.rs` records the creator whenever the property would mislead, and the time of another tool's last write, which counts for an hour.

**What is left.** Another tool's table that got the property under an earlier build cannot be told from ours. It needs `maintenance = 'off'`.

**Test.** `tests/test_versions_beside_other_tools.py::test_keep_versions_does_not_decide_whether_a_table_is_compacted`

**Found by** the outside test of tables at a3f88f76.
