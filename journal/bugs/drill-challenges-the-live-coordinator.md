# A drill's coordinator stops the live one

Crash. Fixed.

**How it showed.** With its second store away, the live coordinator exited when the drill restarted.

**Cause.** A recovered root kept the addresses of the original's coordinators.

**Fix.** A claim after `recover` or a restore forgets them.

**Cost.** An earlier coordinator that still runs is not called, and must learn it from the stores.

**Test.** `tests/test_store_upkeep.py::test_a_drill_does_not_stop_a_live_coordinator_whose_second_store_is_away`.

**Found by** the outside test of backups at a3f88f76.
