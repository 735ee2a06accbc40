# The spool does not outlast a store's power

Broken promise. Fixed.

**How it showed.** An export that was being read failed with XX001.

**Cause.** The store did not sync under `spool/`, though inputs are deleted once what was made from them is there.

**Fix.** It syncs every object. Only deletions in the spool are not synced.

**Cost.** Each spooled segment waits for the disk: results too large to ride in a report, and exchanges of queries over 8 s or with a lost
worker.

**Test.** `tests/test_store.py::test_a_result_that_is_being_read_outlasts_a_stores_loss_of_power`

**Found by** the outside review of 5eb2023.
