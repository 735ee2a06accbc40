# A store that serves reads and refuses writes causes a failover

Broken promise. Open.

**How it showed.** The first store refused writes for a few seconds. As soon as it took them again, the standby replaced a coordinator that was well, and its statements failed.

**Cause.** The standby reads the lease, sees it stand still, and lets it expire. Its own write is refused too, but the lease stays expired, so it races the holder once writes work.

**Fix.** None has been tried. A refusal of the standby's own write could count as an outage.

**Test.** `tests/known_issues/test_outages.py::test_a_store_that_serves_reads_and_refuses_writes_causes_no_failover`
