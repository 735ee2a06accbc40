# An upgrade of stores that are over half full leaves a cluster that no version can start

Broken promise. Fixed.

**How it showed.** Two stores of an earlier version were 60% full. The new coordinator filled them with second copies and exited, as did every later one. The earlier version refused the root's new format. No table could be read, or dropped to make room.

**Cause.** The takeover, which cannot be undone, came before the copying, which can fail.

**Fix.** The second copies are made first. If they do not fit, those that were made are deleted, and the start fails with the root unchanged.
Serving with copies missing was not chosen: the disks would be too full for any write, and one that came back empty would seem to catch up.

**Cost.** Such an upgrade still interrupts service, until the earlier version is started again. A file that an earlier coordinator deletes just as it is being copied may keep its second copy until its table is dropped.

**Test.** `tests/test_catching_up.py::test_an_upgrade_without_room_for_the_second_copies_changes_nothing`

**Found by** a tester of the operator's tools.
