# The test of an upgrade without room leaves just enough

Broken promise. Fixed.

**How it showed.** In 5 of 120 runs the upgrade succeeded, and the test waited in vain for its refusal.

**Cause.** The test left exactly the room that the copies need, and relied on the store to keep a megabyte free. But a store judges each small file by the room
that it sees then, so 16 that come at once may all be let in. The spool could also still be shrinking while the room was measured.

**Fix.** The test waits for an empty spool, and leaves a megabyte less than the copies need. Either of the store's two messages for a full disk may then be the reason.

**Test.** `tests/test_catching_up.py::test_an_upgrade_without_room_for_the_second_copies_changes_nothing`

**Found by** a run of all the tests.
