# A store that serves reads and refuses writes causes a failover

Broken promise. Fixed.

**How it showed.** The first store refused writes for a few seconds. As soon as it took them again, the standby replaced a coordinator that was well, and its statements failed.

**Cause.** The standby reads the lease, sees it stand still, and lets it expire. Its own write is refused too, but the lease stays expired, so it races the holder once writes work.

**Fix.** Once the holder has missed two renewals, the standby writes an empty object of its own after each look, and counts only the time in which
that works. Starting the count again after a refused takeover would not do: the next try could still come just as the outage ends.

**Cost.** About ten small writes in each failover, and one more object in the store.

**Test.** `tests/test_takeover.py::test_a_store_that_serves_reads_and_refuses_writes_causes_no_failover`
