# A file that reaches the store very late is never deleted

Broken promise. Partly fixed.

**How it showed.** It was found by reading, and staged: a file that appears in a committed write's folder after 300 more commits stays, and so does one in a dropped table's after 300 more drops.
It takes space, and is never read. Once, among many faults, two metadata files outlasted their dropped table. A paused coordinator's late writes would do that, but the cause is not established.

**Cause.** The sweeper watched a folder for an hour, or until 128 to 256 newer ones crowded it out of the root. On a busy cluster that is a few seconds, and a paused node can be later than that.

**Fix.** A folder that is crowded out is watched from memory for another hour, with up to 16,384 others.

**Still open.** That watch ends with the coordinator, and a node can be paused for longer than any watch. What would close it is to compare all folders with the tables' manifests
for ever. That was not built. The sweeper now deletes only in folders that a root has called waste. With that comparison, a root from an old disk, or one mistake in the
set of live files, would delete committed rows unasked. That is a worse risk than a file that is never read.

**Cost.** Up to 32 more listings a second, for an hour after a burst of writes, and about 10 MB of the coordinator's memory.

**Test.** `tests/test_store_faults.py::test_late_files_are_deleted_after_many_other_writes`. What is left is in `tests/known_issues/test_disks.py`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
