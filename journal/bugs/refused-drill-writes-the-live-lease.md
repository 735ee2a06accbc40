# A drill that is refused leaves the live cluster unable to start

Outage. Fixed.

**Found** by the outside test of the fixes up to bd3c2388 (k6b). A drill with `--standby` named the live first store, and was refused. The live coordinator then said that its store had gone back.

**Cause.** The check of the list ran beside the wait for the lease. A free lease was taken first, and got the drill's checkpoint.

**Fix.** A standby only watches the lease until its list has been checked. Checking before watching was rejected: while a store is away, the standby would witness nothing.
If the stores answer but cannot be read, it may take the lease, so that the takeover repairs or reports that.

**Cost.** A start with `--standby` takes up to 0.35 s longer, and waits twice for an earlier address that is silent.

**Test.** `test_a_drill_that_is_refused_leaves_the_live_lease_alone` in `tests/test_drills.py`.
