# A drill's coordinator stops the live one

Crash. Fixed.

**How it showed.** With its second store away, the live coordinator exited when the drill restarted.

**Cause.** A recovered root kept the addresses of the original's coordinators.

**Fix.** The live coordinator sees from the caller's id that it [runs on a copy](drill-worker-stops-the-live-coordinator.md), and only logs the call.
A first fix had a recovered coordinator call nobody. But then the original's log no longer showed that a copy was running, which an existing test requires.

A second drill on the same machines still stopped it (op11). That one starts with `--restore-revision`, and its worker remembers the first drill, so it began no branch. Every restore now begins one. `tests/test_drills.py` shows it.

**Cost.** None.

**Test.** `tests/test_store_upkeep.py::test_a_drill_does_not_stop_a_live_coordinator_whose_second_store_is_away`.

**Found by** the outside test of backups at a3f88f76.
