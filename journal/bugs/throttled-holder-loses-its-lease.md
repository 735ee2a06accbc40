# A store that throttles writes again and again causes a failover

Broken promise. Fixed.

**How it showed.** The test of a store that refuses writes failed about one time in eight. The standby took over from a coordinator that was well.

**Cause.** The standby's probe waited out the refusals and succeeded, while the holder was still backing off for up to some seconds.

**Fix.** The standby waits 10 s more whenever its probes turn slow, or quick again. Doing so only for the first slow one still failed 2 runs of 36.

**Cost.** While writes to the first store take over 1.2 s, a failover takes 10 s longer, and again for each time that they change between slow and quick.

**Test.** `tests/test_takeover.py::test_a_store_that_serves_reads_and_refuses_writes_causes_no_failover`, which is a race without the fix

**Found by** a run of all the tests.
