# A writer deletes a table's live file by spelling its name with a backslash

Lost data. Fixed.

**How it showed.** With the store `s3://crossdock` on SeaweedFS, a writer asked the coordinator's bucket to delete `metadata/\NAME`. The table's
current metadata, `metadata/NAME`, was gone. The same request with the true name is refused.

**Cause.** SeaweedFS takes a backslash for a slash, but the list of live files is searched for the name as it was given.

**Fix.** The coordinator's bucket refuses every key that has a backslash.

**Test.** `tests/clients/test_intruders.py::test_a_backslash_gives_a_live_file_no_second_name_to_delete_it_by`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
