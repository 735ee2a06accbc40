# A UUID in a Parquet file, or inside an Iceberg column, is read as `bytea`

Lost data. Partly fixed.

**How it showed.** `WHERE id = 'a0ee…'` compared 16 bytes with 36 letters, and found nothing. So in a table that was loaded from such a file, `DELETE ... WHERE id <> 'a0ee…'` deleted every row.

**Cause.** Nothing read Parquet's logical type, or Arrow's. Iceberg's `uuid` counted only for a whole column.

**Fix.** All three make a `uuid`, at any depth: in files in place, in a new table of a load or an ingestion, and in Iceberg tables. A Parquet column can be declared `uuid`, or `bytea` as before.
A member of a struct in a file cannot be declared `uuid`, which is an error.

At first a folder of such files could not be read once an export had appended to it, since an export writes a UUID as text, or inside another value as a struct. Both are now read beside a file that marks its UUIDs.
That does not help where text meets an earlier version's export of plain bytes before any such file, or where the column is taken for text because the sample has only exports.
Both end in an error, and `tests/known_issues/test_values.py` shows them. No fix for either was tried.

**Cost.** Our data files now give UUIDs their logical type, as Iceberg specifies. The text of such a value changes, also in old views. One that used it as bytes needs a cast, and a materialized view that has one must be made again.
A new table cannot be partitioned by such a column, as by no `uuid`.
A table that was loaded earlier keeps its `bytea` column. A query of one member reads the whole struct if that holds a UUID.

**Test.** `tests/test_loading_values.py::test_a_uuid_in_parquet_is_a_uuid` and the two after it, `tests/test_stored_values.py::test_an_ingestion_makes_uuids_of_arrows`

**Found by** a tester of the clients.
