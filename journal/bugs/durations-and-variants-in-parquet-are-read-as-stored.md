# Durations and variants in Parquet are read as they are stored

Wrong answer. Open.

**How it showed.** PyArrow's duration of 5 s was the `bigint` 5000000 in one file of a folder and 5000000000 in the next, so `DISTINCT` counted two values.
DuckDB's `VARIANT` was a struct of `metadata`, `value` and `typed_value`, though an Iceberg table's `variant` is refused.

**Cause.** Parquet has no type for a duration: its unit is only in the Arrow schema in the file's footer. Neither that unit nor the logical type `VARIANT` counts towards a column's type.

**Fix.** None has been tried. Reading a duration as an `interval` would change the type of existing views, as [the fix for Spark's timestamps](sparks-timestamps-are-inferred-as-local-times.md) did.

**Test.** Expected to fail: `tests/known_issues/test_formats.py::test_equal_durations_in_parquet_are_equal_whatever_their_units` and the one after it

**Found by** a tester of the clients.
