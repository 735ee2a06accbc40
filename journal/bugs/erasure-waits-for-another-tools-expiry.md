# Erasure waits for an hour behind another tool's expiry

Broken promise. Fixed.

**How it showed.** After PyIceberg had expired a snapshot, a row was inserted, deleted and erased by `expire_versions(t, 1)`. Its file stayed, with no warning (tb4).

**Cause.** Another tool's expiry is swept after an hour, and every later one waited behind it, because the earlier one must still read manifests that a later one deletes.

**Fix.** A later expiry deletes its data files at once, and all manifests but those that an earlier one reads. It stays in the root, and is run again in its turn.

**Cost.** Such an expiry reads its manifests twice.

**The other tool's own files** still stayed for the hour, with a warning, and so did a row that the tool had deleted. `expire_versions(t, 1)` now ends that hour. The expiries are still swept in their order.
It costs one more change of the root, and can fail a Spark that is still reading what it has just expired, as it can any other tool's reader. An expiry that keeps more versions waits, and warns.
Two waiting expiries still put off the automatic one.

**Test.** `tests/test_versions_beside_other_tools.py`: `test_erasure_takes_the_files_that_another_tool_has_lately_let_go_of`, `test_an_expiry_does_not_wait_for_another_tools_earlier_one`

**Found by** the outside test of tables at a3f88f76.
