# A manifest can name any table's files

Security hole. Fixed.

**How it showed.** A writer appended another table's data file to their own table, and still read it after losing every role.

**Cause.** A scan of one table was allowed the folder of all tables.

**Fix.** A scan, and the loading of a version, are allowed only that table's own folder and the locations.

**Cost.** A table to which another tool has added another table's files cannot be read until they are taken out. Tasks name the folder.

**Test.** `tests/test_iceberg.py::test_a_manifest_opens_no_other_tables_files`

**Found by** the outside review of 5eb2023.
