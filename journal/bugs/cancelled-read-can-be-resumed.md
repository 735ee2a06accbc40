# A read whose cancel was acknowledged just before a crash can be resumed

Broken promise. Fixed.

**Who found it.** The outside test of the stage graph at a3f88f76 (ex4).

**How it showed.** `CANCEL QUERY` succeeded, the coordinator was killed, and `RESUME QUERY` ran the query.

**Cause.** A read's checkpoint stayed until the next sweep, up to 2 s later.

**Fix.** The checkpoint is deleted before the cancel is acknowledged, and before the query's client gets 57014. The deletion waits for a save that is in flight.

**Cost.** A listing and a delete for each cancel of a long read. Users must be able to cancel while the stores are away, so the wait ends after 2 s, and the read may then be resumed.

**Test.** `test_a_read_that_was_cancelled_just_before_a_crash_cannot_be_resumed` in tests/test_resuming.py.
