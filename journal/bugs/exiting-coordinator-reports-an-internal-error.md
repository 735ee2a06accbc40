# A statement gets XX000 from a coordinator that is restarting

Broken promise. Fixed.

**How it showed.** Rarely, while a coordinator restarted so that a store could catch up, an `INSERT` failed with "task 632 was cancelled" rather than 57P01 or a
closed connection.

**Cause.** The runtime was shut down just before the process ended. That cancels work that is queued for its threads, while a connection may still be running and
waiting for such work.

**Fix.** The runtime is left to end with the process.

**Test.** `tests/test_catching_up.py::test_disks_that_go_back_at_random_under_writes_and_failovers_lose_nothing`, which met the race by chance

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
