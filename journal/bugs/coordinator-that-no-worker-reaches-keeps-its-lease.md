# A coordinator that no worker reaches keeps its lease

Broken promise. Open.

**How it showed.** Each query waited 30 s and failed with 53000, beside a standby that the workers could reach.

**Cause.** The holder still reached the store. A standby opens no port, so it cannot learn that it is better placed.

**Fix.** None was tried. If a holder without workers simply gave way, the two would take turns for as long as all workers are down, and end every session each time.
The standby would have to listen for workers.

**Test.** `tests/known_issues/test_outages.py::test_a_standby_takes_over_from_a_coordinator_that_no_worker_reaches`

**Found by** a tester of the core.
