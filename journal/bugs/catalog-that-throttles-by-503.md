# A query gives up on a catalog that throttles by 503

Broken promise (fi9). Fixed.

**How it showed.** The catalog answered 503 with `SlowDownException` for 5 s. The query failed after 2 s, though 70 s are promised.

**Cause.** Only 429 counted as throttling.

**Fix.** For reads and logins, so does a 503 that has the catalog's own error or `Retry-After`. A change that gets one stays in doubt.

**Cost.** A query waits 70 s for a catalog that answers so for good.

**Test.** `tests/test_attached_faults.py::test_a_query_waits_for_a_catalog_that_throttles_by_503`

**Found by** the outside test of files at a3f88f76.
