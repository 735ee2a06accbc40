# Spooled data on a store that is gone is waited for, not computed again

Broken promise. Fixed.

**How it showed.** A query that read no table had not ended after 90 s.

**Cause.** A reader named its unreadable input only if that was missing or damaged.

**Fix.** It also does if the store is lost and others are left. After 20 s all of that stage's stored output is computed again. If the
client has rows, and the new output contradicts them, the query [goes back to the old](../one-lost-store.md#a-result-on-a-lost-store).

**Cost.** A long query may redo much for an outage that would have ended soon after.

**Test.** `tests/test_spool_faults.py::test_spooled_data_on_a_store_that_is_gone_is_computed_again`, and the script `spool_on_a_lost_store`.

**Found by** the outside review of 5eb2023.
