# A coordinator that no worker reaches keeps its lease

Broken promise. Fixed.

**How it showed.** Each query waited 30 s and failed with 53000, beside a standby that the workers could reach.

**Cause.** The holder still reached the store. A standby opened no port, so it could not learn that it was better placed.

**Fix.** If a holder without workers simply gave way, the two would take turns for as long as all workers are down, and end every session each time.
Having the standby call the workers proves the wrong direction. So the holder says in the lease that it has no worker, and the standby then listens for them.
It takes the lease after 10 s of calls from workers with its own secret and build.

**Test.** `tests/test_standby.py::test_a_standby_takes_over_from_a_coordinator_that_no_worker_reaches`

**Found by** a tester of the core.
