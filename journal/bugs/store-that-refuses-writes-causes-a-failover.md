# A store that serves reads and refuses writes causes a failover

Broken promise. Fixed.

**How it showed.** The first store refused writes for a few seconds. As soon as it took them again, the standby replaced a coordinator that was well, and its statements failed.

**Cause.** The standby reads the lease, sees it stand still, and lets it expire. Its own write is refused too, but the lease stays expired, so it races the holder once writes work.

**Fix.** Once the holder has missed two renewals, the standby writes an object of its own after each look, and counts only the time in which
that works. Starting the count again after a refused takeover would not do: the next try could still come just as the outage ends.

At first that write's own time counted as a gap between two looks. A store whose writes took over a second then always seemed to be away, and no standby ever took over. Now up to 0.4 s of it counts, and none as a gap.

That object was also empty at first, and a disk that fails every write of data still takes an empty file. The check of the promises found the failover again
when the first store's disk did so for 2.4 s. The object is now a lease like the real one.

**Cost.** About ten small writes in each failover, and one more object in the store.

**Test.** `tests/test_takeover.py::test_a_store_that_serves_reads_and_refuses_writes_causes_no_failover`, `test_the_lease_does_not_expire_while_the_store_takes_only_empty_objects` and `test_a_standby_takes_over_though_writes_take_over_a_second`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
