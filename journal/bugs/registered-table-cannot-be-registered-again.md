# A registered table that is dropped without a purge cannot be registered again

Lost data. Fixed.

**How it showed.** Its last metadata file was refused as belonging to another table. The rows that had been written to it here would have been deleted an hour later.

**Cause.** A table [got its folder back](drop-without-purge-deletes-files.md) only if that was its location. A registered table's location lies elsewhere.

**Fix.** The folder of the metadata file counts too, while it waits for the sweeper after such a drop.

**Test.** `tests/test_iceberg_commits.py::test_a_registered_table_that_is_dropped_without_a_purge_can_be_registered_again`

**Found by** a tester of the operator's tools.
