# A table with a `void` partition field cannot be written

Broken promise. Open.

**How it showed.** Spark dropped a partition field in format version 1, and upgraded the table to 2. Our `DELETE`, `UPDATE` and `INSERT OVERWRITE` then said that the field cannot be written.

**Cause.** Version 1 keeps a dropped field with the transform `void`, and our plans have no such transform.

**Fix.** None yet. Leaving the field out is not enough, because each manifest entry needs a null in its place. Its column may be gone, too.

**Test.** `tests/known_issues/test_lake.py::test_a_table_with_a_void_partition_field_can_be_changed`

**Found by** a tester of attached catalogs.
