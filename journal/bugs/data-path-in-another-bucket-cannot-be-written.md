# An attached table whose data path is in another bucket cannot be changed

Broken promise (t2e). Fixed.

**How it showed.** `INSERT` and `DELETE` gave 42501 with the hint to create a location, also after that was done.

**Cause.** Only reads looked for a location outside the table's own bucket.

**Fix.** A write, and the cleaning after it, look for a writable location that holds `write.data.path` and `write.metadata.path`.

**Cost.** None.

**Test.** `tests/test_vended_keys.py::test_a_table_whose_files_go_to_another_bucket_needs_a_writable_location_there`

**Found by** the outside test of attached catalogs at ff99bbb2.
