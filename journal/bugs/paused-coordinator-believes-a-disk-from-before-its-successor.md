# A replaced coordinator believes a disk from before it was replaced

Lost data. Fixed.

**How it showed.** By reading, and staged. A coordinator was paused, a successor acknowledged writes, and the store was put back to a copy from just before the takeover. The old coordinator
woke, found its own root, answered from it, and committed on top of it.

**Cause.** A new coordinator waits for witnesses if the store has restarted, but one that was running took its own root for proof that nothing had come after.

**Fix.** If no store that holds the root has run throughout, a running coordinator waits for a worker to answer before it believes them. One that knew a successor has left, and stops it on returning.
The wait has [the same limits](late-worker-is-not-believed.md) as at a start. Only one worker is waited for, so that a paused one does not hold up every restart of a store.

**Cost.** A round trip to a worker after such a restart, or that wait if every listed worker is away.

**Test.** `tests/test_old_disks.py::test_a_replaced_coordinator_does_not_believe_a_disk_from_before_that`
