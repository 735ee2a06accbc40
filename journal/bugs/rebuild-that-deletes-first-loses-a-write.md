# A rebuild that deletes by a condition loses a concurrent write (k8a, m1h)

**Found by** the outside test of [the fix of k5c](rebuild-that-truncates-first-loses-a-write.md).

**How it showed.** After `BEGIN`, another client inserted a row. `DELETE FROM t WHERE true` and a refill `AS OF now()` committed without it.

**Cause.** Only three forms of statement counted as emptying a table. A `MERGE`, a `DELETE` of one day, and a `DELETE` after the read lost the row too.

**Fix.** The rule goes by effect. A statement notes the greatest sequence number among the files that it deletes from, or the table's own if no row may be left.
A read of a version notes the least among the concurrent writes that it lacks. Whichever comes second fails if the two overlap.
A file that the transaction wrote itself stands for the files that it copied, or a second repair in one transaction would always fail.

**Cost.** Files are coarser than rows. A repair also fails if a compaction has rewritten its file since the concurrent write, or if equality deletes hide how many rows are left.
A `MERGE` with a `DELETE` clause counts as deleting all that it changes.

**What is left.** A refill of a part of a table can bring back a row that another has deleted meanwhile, as any `INSERT` from an earlier version can.

**Test.** `tests/test_rebuilds_from_versions.py`, from `test_a_refill_that_is_refused_loses_no_row` on.
