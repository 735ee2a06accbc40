# Another tool can delete the metadata that an open transaction needs

Broken promise. Fixed.

**How it showed.** With `write.metadata.delete-after-commit.enabled`, a `REPEATABLE READ` transaction got XX001.

**Cause.** The deletion did not ask whether a snapshot held that file.

**Fix.** Such a file is left to the sweeper, which waits for the snapshot.

**Test.** `tests/test_iceberg_commits.py::test_a_writer_deletes_no_metadata_that_an_open_transaction_needs`

**Found by** the outside review of 5eb2023.
