# A replaced coordinator believes a disk from before it was replaced

Lost data. Partly fixed.

**How it showed.** By reading, and staged. A coordinator was paused, a successor acknowledged writes, and the store was put back to a copy from just before the takeover. The old coordinator
woke, found its own root, answered from it, and committed on top of it.

**Cause.** A new coordinator waits for witnesses if the store has restarted, but one that was running took its own root for proof that nothing had come after.

**Fix.** If no store that holds the root has run throughout, a running coordinator hears its workers before it believes them. One that knew a successor has left, and stops it on returning.
At first any one worker was enough, though that one might never have known the successor. Now it waits [as at a start](late-worker-is-not-believed.md): up to 45 s for half of them, and then `--witness-seconds` for the rest.

**What cannot be fixed.** Half of the workers never knew the successor, and all that did are later than the limit. Take two runs in which the coordinator is paused. In the first, its store restarts and half of its workers die.
In the second, a successor serves with that half, its store is given a snapshot from the start of the pause, and they and the successor are cut off. The woken coordinator sees the same store and the same workers in both.
It must serve the first, since queries finish with half of the workers. Nor could the successor have refused to serve: it too had half of the workers, and a store that was well.

**Cost.** After such a restart, statements wait for a round trip to every worker, and for up to 12 s if one is paused or left while the store was away. If most did, they wait for up to 45 s.

**Test.** `tests/test_old_disks.py::test_a_replaced_coordinator_does_not_believe_a_disk_from_before_that`. What is left is in `tests/known_issues/test_disks.py`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
