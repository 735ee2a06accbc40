# A result waits two minutes for each of its outputs on a lost store

Hang. Fixed.

**How it showed.** An export's workers restarted, and one of two stores died. About half of the outputs that were waiting for the client
had been there, and the coordinator began a new wait of two minutes for each before it had that one computed again.

**Cause.** The coordinator's patience with a store was counted for each request.

**Fix.** For reading results it is counted from when the store was lost, and it is now [20 s](../one-lost-store.md#a-result-on-a-lost-store).

**Test.** `tests/test_spool_faults.py::test_a_result_waits_for_a_store_that_is_gone_only_once`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
