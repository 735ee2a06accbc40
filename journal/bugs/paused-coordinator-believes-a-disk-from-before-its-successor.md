# A replaced coordinator believes a disk from before it was replaced

Lost data. Fixed.

**How it showed.** By reading, and staged. A coordinator was paused, a successor acknowledged writes, and the store was put back to a copy from just before the takeover. The old coordinator
woke, found its own root, answered from it, and committed on top of it.

**Cause.** A new coordinator waits for witnesses if the store has restarted, but one that was running took its own root for proof that nothing had come after.

**Fix.** If no store that holds the root has run throughout, a running coordinator needs half of its worker processes, and a successor tells more than half of them before it writes ([quorums](../quorums.md)).
At first any one worker was enough, and then half within 45 s. That half might never have known the successor, which was thought beyond repair because a successor too must serve with half.
But it need only tell the workers, or find that they or its predecessor have ended.

**Cost.** After such a restart, statements wait for a round trip to the workers. If most of them went with the stores for good, it takes `crossdock recover`.

**Test.** `tests/test_old_disks.py::test_a_replaced_coordinator_does_not_believe_a_disk_from_before_that`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
