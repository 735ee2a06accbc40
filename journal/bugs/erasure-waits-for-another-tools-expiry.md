# Erasure waits for an hour behind another tool's expiry

Broken promise. Fixed.

**How it showed.** After PyIceberg had expired a snapshot, a row was inserted, deleted and erased by `expire_versions(t, 1)`. Its file stayed, with no warning (tb4).

**Cause.** Another tool's expiry is swept after an hour, and every later one waited behind it, because the earlier one must still read manifests that a later one deletes.

**Fix.** A later expiry deletes its data files at once, and all manifests but those that an earlier one reads. It stays in the root, and is run again in its turn.

**Cost.** Such an expiry reads its manifests twice.

**What is left.** The files that the other tool let go of are promised to it for the hour, and the manifests of that time hold bounds. `expire_versions` warns of both.
Two waiting expiries still put off the automatic one.

**Test.** `tests/test_versions_beside_other_tools.py::test_erasure_does_not_wait_for_another_tools_earlier_expiry`

**Found by** the outside test of tables at a3f88f76.
