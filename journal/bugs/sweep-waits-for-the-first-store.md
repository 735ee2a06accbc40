# While the first store is away, cancelled queries' data stays on the healthy ones

Broken promise. Fixed.

**How it showed.** It was still there after 60 s.

**Cause.** Each deletion waited for the catalog's store to confirm the epoch, and each sweep for the slowest store.

**Fix.** Each store is swept by itself, and the coordinator's own epoch needs no confirmation.

**Test.** `tests/test_spool_faults.py::test_a_cancelled_querys_data_leaves_a_healthy_store_while_the_first_is_away`

**Found by** the outside review of 5eb2023.
