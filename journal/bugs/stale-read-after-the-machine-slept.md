# A coordinator whose machine slept gives stale reads

Wrong answer. Fixed.

**How it showed.** A suspended coordinator woke after its successor had acknowledged a write, and answered from before that write.

**Cause.** It trusted a check of the root for 1.5 s by a clock that stands still while the machine sleeps. A virtual machine can stop
every clock.

**Fix.** A statement waits for a read of the root that began after it arrived. Statements that arrive together share one. Only the
description of a prepared statement, and further `INSERT ... VALUES` of a batch, still rest on the 1.5 s.

**Cost.** One or two round trips to the first store for each statement that uses the catalog, which on S3 is some tens of milliseconds.
Such a statement now waits from the first moment of that store's outage.

**Test.** `tests/test_replaced_coordinator.py::test_a_coordinator_whose_machine_slept_gives_no_stale_read`

**Found by** the outside review of 5eb2023.
