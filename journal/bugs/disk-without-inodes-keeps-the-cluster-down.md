# A disk that is out of inodes keeps the cluster down

Broken promise. Fixed.

**How it showed.** `DROP TABLE` and every start failed with 53100.

**Cause.** The store reserved only bytes for the catalog.

**Fix.** A twentieth of the inodes, up to 1,024, is kept for the catalog. Another program can still take them.

**Cost.** Tables get that many fewer.

**Test.** `tests/test_store_upkeep.py::test_a_table_can_be_dropped_from_a_disk_that_is_out_of_inodes`.

**Found by** the outside test of backups at a3f88f76.
