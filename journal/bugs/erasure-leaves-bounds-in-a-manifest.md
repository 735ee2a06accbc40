# Erasure leaves bounds in a manifest

Broken promise. Fixed.

**How it showed.** After `DELETE` and `expire_versions(t, 1)`, a deleted value was still in the store.

**Cause.** The current snapshot's manifest listed each removed file as deleted, with the bounds of its columns and its partition, which the manifest list summed up.
Later snapshots inherited that manifest if it had live files too. An equality delete file kept its keys even after `OPTIMIZE`, for as long as the table had any older data file.

**Fix.** Entries of removed files get manifests of their own, which no later snapshot inherits.
If the current version has such entries, or only delete files that apply to nothing, an expiry down to one version first commits one without them.
It does not apply equality deletes, and warns instead: a first try did, and failed the open transactions on such a table. [Merge on read](../merge-on-read.md#erasure) has the other options.

**Test.** `tests/test_merge_on_read.py::test_erasure_leaves_no_bound_partition_or_key_in_any_file`

**Found by** a tester of writes.
