# Durations and variants in Parquet are read as they are stored

Wrong answer. Fixed.

**How it showed.** PyArrow's duration of 5 s was the `bigint` 5000000 in one file of a folder and 5000000000 in the next, so `DISTINCT` counted two values.
DuckDB's `VARIANT` was a struct of `metadata`, `value` and `typed_value`, though an Iceberg table's `variant` is refused.

**Cause.** Parquet has no type for a duration: its unit is only in the Arrow schema in the file's footer. Neither that unit nor the logical type `VARIANT` counts towards a column's type.

**Fix.** A scan refuses such a column, or member of a struct, if its type was inferred, and does not prune by its bounds. Other columns are read as before, and `columns` gives what is stored.
Reading a duration as an `interval` would change the type of existing views, as [the fix for Spark's timestamps](sparks-timestamps-are-inferred-as-local-times.md) did.

**Cost.** `SELECT *` of such a file fails, and so does a query or a view that knew the unit, until it declares the column. A footer's Arrow schema is decoded when a `bigint` is first read from it.

At first a load still stored both, and a list of structs was refused even if only other members were read. Since [loads and queries share a reader](../one-reader-of-files.md), a load refuses them
for a new table, and the optimiser tells the scan which members are used at any depth. A table that exists has declared its types, and gets what is stored.

**Test.** `tests/test_file_values.py::test_a_duration_in_parquet_is_refused_unless_it_is_left_out_or_declared`, `test_loaded_durations_are_equal_whatever_their_units`, and the one after each

**Found by** a tester of the clients.
