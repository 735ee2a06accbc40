# A replaced coordinator's late delete takes a new file of the same name

Lost data. Fixed.

**How it showed.** A delete of another tool's `today.parquet` was held up on its way. A successor deleted the file too, the tool wrote a new one under that name,
and then the first delete arrived.

**Cause.** What one root calls waste no later root needs, but only if names are never used again, and other tools do that. Confirming the epoch just before does not help,
since a pause may follow it. Expiry, another tool's deletion and a store's catching up all did so.

**Fix.** The coordinator reads each such file's tag, then confirms its epoch, and deletes on the condition that the tag is the same. Our stores give each write a new tag.

That was not enough on S3, whose tags depend only on the bytes, and where a service may refuse or ignore the condition. So there the root lists each name before it is deleted.
The name is taken off once every request to delete it has been answered. If one was not, or the coordinator was replaced first, it stays, and a commit that brings it in is refused.

**Cost.** One more request for each copy of such a file that is deleted, and on S3 two commits for up to 256 of them. After an unanswered delete, that table can never have that name again.
The root then has a new member.

**Test.** `tests/test_replaced_coordinator.py::test_a_delete_that_arrives_late_spares_a_new_file_of_the_same_name` and the test after it, and
`a_late_delete_spares_a_new_file_of_the_same_name` in `crates/store/tests/store/conditions.rs`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
