# Throttled reads fail statements with 58030 after 2 minutes, where 10 are promised

Broken promise. Fixed (ex7).

**How it showed.** Every GET got `SlowDown` for 135 s. Reads, writes and DDL failed at 120 s: "the store that holds the catalog does not answer".

**Cause.** Requests tell throttling from an outage. But a statement waits for a shared check of the epoch, and that wait had a flat limit.
So had the check before a change to an attached catalog.

**Fix.** Both use `Storage::timeout_unless_throttled`, whose patience begins anew at each `SlowDown`, for up to 10 minutes.

**Cost.** If one store is away while another throttles, the error comes after up to 10 minutes.

**Test.** `tests/test_s3.py::test_statements_wait_longer_for_a_store_that_throttles_than_for_one_that_is_away`. The attached catalog has none.

**Found by** the outside test of the exchange at ff99bbb2.
