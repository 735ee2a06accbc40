# A coordinator that is cut off from the second store keeps its lease, and nothing can be written

Hang. Fixed.

**How it showed.** Only the serving coordinator lost the second store. Every write, and many reads, waited two minutes and failed, beside a standby that reached everything.

**Cause.** The lease was older than the second copies, and still took the first store for all that a coordinator needs.

**Fix.** The holder asks the other stores too, and says in the lease if one is silent. A standby that reaches them all for 10 s meanwhile takes over.
So does a former holder, from a standby that took the lease and cannot start. If the store is away for both, nothing changes.

**Cost.** The holder asks each other store for one small object every 0.4 s. This failover takes about 13 s, so that an outage is not taken for it.

**Test.** `tests/test_standby.py::test_a_standby_takes_over_from_one_that_has_lost_the_second_store_only_if_it_reaches_that`

**Found by** a tester of the core.
