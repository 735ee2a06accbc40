# A replaced coordinator believes a disk from before it was replaced

Lost data. Partly fixed.

**How it showed.** By reading, and staged. A coordinator was paused, a successor acknowledged writes, and the store was put back to a copy from just before the takeover. The old coordinator
woke, found its own root, answered from it, and committed on top of it.

**Cause.** A new coordinator waits for witnesses if the store has restarted, but one that was running took its own root for proof that nothing had come after.

**Fix.** If no store that holds the root has run throughout, a running coordinator waits for a worker to answer before it believes them. One that knew a successor has left, and stops it on returning.
The wait has [the same limits](late-worker-is-not-believed.md) as at a start.

**What is left.** The worker that answers may never have known the successor, while all that did are away. The coordinator then sees what it would if its store had merely restarted
while those workers died, and queries must go on after that. Waiting for every worker, up to a limit, would narrow this and not close it, and a paused worker would then hold up every restart of a store.

**Cost.** A round trip to a worker after such a restart, or that wait if every listed worker is away.

**Test.** `tests/test_old_disks.py::test_a_replaced_coordinator_does_not_believe_a_disk_from_before_that`. What is left is in `tests/known_issues/test_disks.py`.
