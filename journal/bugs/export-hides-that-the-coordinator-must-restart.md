# An export hides that the coordinator must restart

Wrong error. Fixed.

**How it showed.** One of two stores came back empty while an export was being committed. Other statements got 57P01, which tells a client to connect again. The export got 58030.

**Cause.** A write outside the cluster that ended in doubt kept the kind of its error only for a cancel or a replaced coordinator. The loss of a store's data became an outage.

**Fix.** It keeps every kind that stops the coordinator, by the commit protocol's own rule.

**Cost.** None.

**Test.** `a_change_in_doubt_still_says_that_a_store_has_lost_data` in `catalog`. `tests/test_promises.py::test_no_fault_breaks_a_promise` meets that moment only now and then.

**Found by** that run of faults under load.
