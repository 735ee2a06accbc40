# `FOR TIMESTAMP AS OF` misses changes of columns

Wrong answer. Fixed.

**How it showed.** After `DROP COLUMN a` and `RENAME b TO a`, a later query of that moment gave the dropped column's values as `a`.

**Cause.** A time was resolved to a snapshot, which has the columns of its own commit. `ALTER TABLE` makes no snapshot, and Iceberg does not date schemas.

**Fix.** Each change of columns leaves a dated table property, and a query by time takes the last one since its snapshot. Changes that earlier versions made
have no date, nor have those in other parties' catalogs, so there the snapshot's columns still count, as in Spark.

**Cost.** One more property for each change of columns.

**Test.** `tests/test_stored_values.py::test_an_earlier_time_has_the_columns_of_that_time_though_no_version_had_them`

**Found by** a tester of the operator's tools.
