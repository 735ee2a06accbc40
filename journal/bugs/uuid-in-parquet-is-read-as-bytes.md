# A UUID in a Parquet file, or inside an Iceberg column, is read as `bytea`

Lost data. Partly fixed.

**How it showed.** `WHERE id = 'a0ee…'` compared 16 bytes with 36 letters, and found nothing. So in a table that was loaded from such a file, `DELETE ... WHERE id <> 'a0ee…'` deleted every row.

**Cause.** Nothing read Parquet's logical type, or Arrow's. Iceberg's `uuid` counted only for a whole column.

**Fix.** All three make a `uuid`, at any depth: in files in place, in a new table of a load or an ingestion, and in Iceberg tables. A Parquet column can be declared `uuid`, or `bytea` as before.
A member of a struct in a file cannot be declared `uuid`, which is an error.

At first a folder of such files could not be read once an export had appended to it, since an export writes a UUID as text, or inside another value as a struct. Both are now read beside a file that marks its UUIDs.
That did not help where text met an earlier version's export of plain bytes, since neither file says that it holds UUIDs (kn57). To mark them in exports would change the type that other programs read.
So bytes are now taken for UUIDs beside text whose bounds are spelled as UUIDs, and each value is checked as it is read: `tests/test_exported_uuids.py`. The sample must have both kinds, or `columns` must say `uuid`.
Where the column is taken for text because the sample has only exports, a marked file now gives the text of its UUIDs: `tests/test_file_values.py::test_a_file_of_uuids_can_be_read_outside_a_sample_of_their_exports`.

**Cost.** Our data files now give UUIDs their logical type, as Iceberg specifies. The text of such a value changes, [except in views of 5eb2023](upgrade-moves-the-columns-of-files.md).
A new table cannot be partitioned by such a column, as by no `uuid`.
A table that was loaded earlier keeps its `bytea` column. A query of one member reads the whole struct if that holds a UUID.

**Test.** `tests/test_loading_values.py::test_a_uuid_in_parquet_is_a_uuid` and the two after it, `tests/test_stored_values.py::test_an_ingestion_makes_uuids_of_arrows`

**Found by** a tester of the clients.
