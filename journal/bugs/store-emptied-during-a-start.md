# A store that is emptied while the coordinator starts makes it exit

Crash. Fixed.

**How it showed.** One store of two lost its disk after the coordinator had first reached it, for example while it was catching up. The
coordinator exited, though the other store had everything.

**Cause.** Only a coordinator that was serving restarted itself for such a store.

**Fix.** A start that fails because a store has changed under it is made again. Catching up also takes a copy for done only if the
file is there or its source has gone, and starts over if any store restarted meanwhile.

**Test.** `tests/test_catching_up.py::test_a_store_that_is_emptied_while_the_coordinator_starts_catches_up`, and the relapses of the
randomised test in that file.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
