# A table that is made from Parquet rounds to a scale that was only inferred

Lost data. Documented.

**How it showed.** pyarrow wrote the one value 10.5 as `DECIMAL(3, 1)`. A table that a load or `CREATE TABLE AS` made from that file acknowledged 0.25, and stored 0.3.

**Cause.** The file's type is taken for a declaration. Where it is one, as in an export from a database, that is right: PostgreSQL too rounds in a copy of a `numeric(3, 1)` column.
But pyarrow and pandas infer the scale, and so does our export of a computed column. We promise to round only to a scale that the user declared, and the file does not say which kind it has.

**What was tried.** A load marked every decimal column as [an ingestion does](column-made-by-an-ingestion-rounds.md). That refused 0.25. But it also refused `SET price = price * 1.1` on a table
loaded from `DECIMAL(15, 2)`, which PostgreSQL runs, and a load is the usual way to make a table. So it was taken out.

A type with no digit to spare hints at inference, but TPC-DS fills its declared `DECIMAL(7, 2)`, and Polars infers a scale under a precision of 38.
Not built: a third kind of column, which refuses digits that somebody gave and rounds computed ones.

**Now.** The [rule](../a-real-numeric.md) is that the table has the file's type. `ALTER COLUMN v TYPE numeric` changes it.

**Test.** `tests/test_numbers.py::test_a_table_from_parquet_has_the_files_scale_as_if_it_were_declared`

**Found by** a tester of the clients.
