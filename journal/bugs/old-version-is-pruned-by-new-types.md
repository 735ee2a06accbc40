# A version from before a table was replaced is pruned by the new types

Wrong answer. Fixed.

**How it showed.** After what Spark's `CREATE OR REPLACE` commits had made a partition column an integer, `FOR VERSION AS OF 1 WHERE k =
'abcd'` found nothing.

**Cause.** The bounds in a manifest list, and the keys of equality deletes, were decoded by the current schema. A replaced table keeps its
field ids.

**Fix.** They are decoded by the schema that is read.

**Test.** `tests/test_iceberg_metadata.py::test_a_version_from_before_a_table_was_replaced_is_pruned_by_its_own_types`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
