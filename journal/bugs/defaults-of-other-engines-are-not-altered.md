# A default that another engine has put into the schema survives `DROP DEFAULT`, and ends the session when its column is widened

Wrong answer. Fixed.

**How it showed.** After `DROP DEFAULT`, new rows still got the column's Iceberg `write-default`. Widening an `integer` or a `real` that had
a default closed the connection. With such a default on a `uuid`, an `INSERT` that left the column out failed.

**Cause.** `ALTER TABLE` knew only our own defaults, which are properties. The `iceberg` crate panics on a default that is not of its
field's type. The UUID was spelled as bytes.

**Fix.** The schema's defaults are dropped and widened with their column, and a UUID is spelled as one.

**Test.** `tests/test_iceberg_metadata.py::test_the_defaults_in_a_schema_are_widened_and_dropped_with_their_columns`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
