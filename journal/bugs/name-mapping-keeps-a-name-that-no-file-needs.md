# A renamed column's old name is refused though no file needs it

Broken promise. Open.

**How it showed.** In SeaweedFS's catalog, `RENAME b TO b_old` and then `ADD b text` fails with 42701, even on an empty table that we made.

**Cause.** That catalog gives every table a name mapping. We take a mapping to mean that some files lack field ids, and so keep each name with its column for good.

**Fix.** None yet. Freeing the name is safe only if no file of any snapshot or branch lacks ids. A mistake would give the new column the old one's values, so the refusal stays.

**Test.** `tests/known_issues/test_lake.py::test_a_renamed_columns_name_is_free_where_all_files_have_field_ids`

**Found by** a tester of attached catalogs.
