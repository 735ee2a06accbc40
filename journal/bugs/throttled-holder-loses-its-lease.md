# A store that throttles writes again and again causes a failover

Broken promise. Fixed.

**How it showed.** The test of a store that refuses writes failed about one time in eight. With half of all writes answered by 503, the standby
took over from a coordinator that was well, mostly within 10 s.

**Cause.** Renewals obeyed the rules for bulk traffic. Beyond about one refusal in eight, those put 1 to 3 s before each request, which is
longer than the lease lasts. The standby writes seldom, so its probes stayed quick.

**Fix.** The lease's connections take throttling for a plain failure, and the lease's own loops pace them. A first fix had the standby wait
longer whenever its probes changed speed. That missed the cause, [made failovers endless](slow-writes-put-off-a-failover-without-end.md), and was undone.

**Cost.** Each coordinator may send a store that throttles up to ten small writes a second.

**Test.** `tests/test_takeover.py::test_throttling_does_not_slow_the_renewals_of_the_lease` and `test_a_store_that_serves_reads_and_refuses_writes_causes_no_failover`

**Found by** a run of all the tests. A tester of the first fix found the cause.
