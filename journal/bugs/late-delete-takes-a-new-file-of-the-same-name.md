# A replaced coordinator's late delete takes a new file of the same name

Lost data. Partly fixed.

**How it showed.** A delete of another tool's `today.parquet` was held up on its way. A successor deleted the file too, the tool wrote a new one under that name,
and then the first delete arrived.

**Cause.** What one root calls waste no later root needs, but only if names are never used again, and other tools do that. Confirming the epoch just before does not help,
since a pause may follow it. Expiry, another tool's deletion and a store's catching up all did so.

**Fix.** The coordinator reads each such file's tag, then confirms its epoch, and deletes on the condition that the tag is the same. Our stores give each write a new tag.

**What is left.** An S3 service's tag depends only on the bytes, so a file that is written again with the same ones is not spared. If a service refuses the condition, the delete
is sent without it. The condition has been tried only on SeaweedFS.

**Cost.** One more request for each copy of such a file that is deleted.

**Test.** `tests/test_replaced_coordinator.py::test_a_delete_that_arrives_late_spares_a_new_file_of_the_same_name`, and
`a_late_delete_spares_a_new_file_of_the_same_name` in `crates/store/tests/store/conditions.rs`. What is left is in `tests/known_issues/test_disks.py`.
