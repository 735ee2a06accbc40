# Erasure leaves bounds in a manifest

Broken promise. Open.

**How it showed.** After `DELETE` and `expire_versions(t, 1)`, a deleted value was still in the store.

**Cause.** The current snapshot's manifest lists each removed file as deleted. Its entry is copied whole, with the bounds of its columns.

**Fix.** None was tried. Deleted entries would have to be encoded again without their metrics.

**Test.** `tests/known_issues/test_disks.py::test_erasure_leaves_no_bound_in_a_manifest`

**Found by** a tester of writes.
