# An upgrade that is refused for lack of room can leave a copy that lands late

Broken promise. Fixed.

**How it showed.** With one slow sync on the full store, a file was still there after the upgrade had taken its copies back. The earlier version would never have deleted it.

**Cause.** At the first refusal the coordinator stopped waiting for the other copies that were under way. One that the store had already received could land after its deletion.

**Fix.** Copies are made in groups, and all of a group end before any is taken back.

**Test.** `tests/test_catching_up.py::test_an_upgrade_without_room_takes_back_a_copy_that_was_slow_to_land`. Its slow sync went from 2 s to 6 s, to outlast the 3 s for which a refused copy is now tried again.

**Found by** a developer, reading the code.
