# `pg_cancel_backend` over `pg_stat_activity` waits for a store that is away

Broken promise. Fixed.

**How it showed.** While the first store was paused, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity ...` did not return.

**Cause.** All of `pg_catalog` counted as catalog, so the statement waited to learn whether this was still the coordinator.

**Fix.** The list of sessions and `pg_backend_pid()` count as the cluster's state, like `system.queries`.

**Test.** `tests/test_cancel.py::test_every_statement_that_cancels_is_served_while_the_store_is_away`

**Found by** the outside review of 5eb2023.
