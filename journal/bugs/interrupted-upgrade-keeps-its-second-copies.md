# An upgrade without room keeps the second copies of a try that was stopped

Broken promise. Fixed.

**How it showed.** A new coordinator was stopped while it made the second copies. Its next start found no room and refused, but a store stayed fuller than before, and dropping tables in the earlier version did not free those files.

**Cause.** [The refusal](upgrade-without-room-leaves-no-way-back.md) took back only the copies that this start had found missing.

**Fix.** It also deletes every copy of a file that is whole on the store where the earlier version keeps it. An upgrade that is stopped and never tried again still leaves its copies.

**Test.** `tests/test_catching_up.py::test_an_upgrade_without_room_takes_back_the_copies_of_an_earlier_try`

**Found by** a tester of an earlier fix.
