# A coordinator that was replaced still commits to other catalogs, and publishes exports

Broken promise. Fixed.

**How it showed.** Cut off from its store only, it sent a new commit after its successor had acknowledged a write.

**Cause.** The epoch was confirmed before the query ran, and not after.

**Fix.** It is confirmed before each request that changes another catalog, and before an export's files are copied. A request that
is already on its way cannot be recalled.

**Cost.** A read of the root for each try. Such writes wait while our own store is away.

**Test.** `tests/test_attached_faults.py::test_a_coordinator_that_was_replaced_commits_nothing_to_another_catalog`

**Found by** the outside review of 5eb2023.
