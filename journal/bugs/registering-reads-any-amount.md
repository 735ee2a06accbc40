# `register_table` reads and inflates its file outside any allowance

Crash. Fixed.

**How it showed.** By reading: a writer could name a file of any size, or a small one that inflates to 256 MiB of JSON and parses to many
times that.

**Cause.** The file was read whole and measured by nothing.

**Fix.** Its size is charged to the user before it is read, and an estimate of the parsed size as it inflates. Any file that is taken for a
table's metadata or manifest is refused unread beyond 256 MiB.

**Test.** `tests/test_iceberg.py::test_metadata_that_is_being_registered_counts_towards_its_users_memory`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
