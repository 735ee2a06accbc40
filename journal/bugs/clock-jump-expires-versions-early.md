# A clock that jumps ahead expires versions, and deletes files, before their time

Lost data. Fixed.

**How it showed.** A table was to keep its versions for a day. The coordinator's clock went five days ahead for a moment, and the next insert expired
them for good. So did putting right a clock that had been behind. A jump also ended the hour in which a table that was dropped without a purge can be
registered again.

**Cause.** Ages were measured by the coordinator's clock alone. The audit trail had had the same bug, and its fix had stayed with it.

**Fix.** `storage::clock` keeps three opinions of the time: this machine's clock, the store's, and the clock at the start plus the time since.
Whatever is deleted for its age is judged by the earliest. If the store is ahead of a coordinator that it has never agreed with, ages count from the
store's time. The audit trail uses the same module. Our stores now set the `Date` of their answers themselves, since the HTTP library's stands still
after a clock is put back. At first that missed clocks that all go back together, as on one machine, and are then put right: what was made
meanwhile looked old at once. So ages also count from no earlier than the start plus the time since.

**Cost.** After a machine has been suspended, or a clock has been put forward, things are kept longer by that much until the coordinator
restarts. What is dated by a coordinator that started with its clock ahead is kept longer too, also after that clock has been put right.
A snapshot's summary may have `crossdock.store-time`.

**Test.** `tests/test_clocks.py::test_a_clock_that_is_ahead_expires_no_version_early`, and the tests after it

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
