# An earlier version reads null for a column that was dropped later

Wrong answer (f3c). Fixed.

**How it showed.** After `DROP COLUMN` of a table in SeaweedFS's catalog, a tag gave null for that column, in files without field ids.

**Cause.** That catalog takes a dropped field out of the name mapping, and all versions share one mapping.

**Fix.** A dropped field that the mapping lacks is read by the names that the table's schemas gave it, at any depth. So is the key of an equality delete.
The stored mapping is left alone, since the name may have passed to another field there.

**Cost.** Loading an earlier version walks through all schemas. A name that only the mapping knew is lost with it.

**Test.** `tests/test_files_without_ids.py::test_an_earlier_version_keeps_the_values_of_fields_that_were_dropped_later`

**Found by** the outside test of fixes at ae28ebab.
