# A standby with a wrong list of stores exits at the failover

Outage. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (j3d). With two stores swapped or one left out, it said "standing by" until it was needed.

**Cause.** A standby read only the lease, on the first store. The marks were checked by the takeover.

**Fix.** While it stands by, it makes the takeover's checks of the list once, and exits if they fail. While a store does not answer, it warns and tries again. The wait for the lease is not held up.

**Cost.** A few reads at each standby's start.

**Test.** `test_a_standby_with_a_wrong_list_of_stores_exits_before_it_is_needed` in `tests/test_standby.py`.
