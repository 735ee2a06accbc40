# A coordinator that was paused for two minutes blames the store

Broken promise. Fixed.

**How it showed.** After a pause of 130 s, the statements that had been checking the root failed with 58030. The store had been well throughout.

**Cause.** The check's time limit counted the coordinator's own pause, and ran out before the store was asked again.

**Fix.** It counts a second at a time, as a login's limit already did. So do the check before a commit to another catalog, and the wait for a
Flight client to claim its next part. A request that was already failing before the pause was [mended later](statements-give-up-on-an-absent-bucket.md).

**Test.** `tests/test_coordinator_faults.py::test_a_pause_is_not_held_against_the_store`

**Found by** a tester of the core.
