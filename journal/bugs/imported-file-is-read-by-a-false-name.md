# An imported file gives a dropped column's values, or overrides its partition

Wrong answers (kn11, fi4). Fixed.

**How it showed.** PyIceberg dropped a column and added one of the same name, which then had the old values in files without field ids.
And a row of the partition `k=2`, whose file held 7, was read as 7 and found by no filter.

**Cause.** A column had the same names in every file. SeaweedFS's catalog gives a dropped name to the next column in its mapping, and any
catalog does after a rename. Iceberg's rules also put an identity partition before the mapping, and only our pruning did.

**Fix.** A split lists the names that are false for its file, at any depth. A name that several fields have had means the one in the schema
of the snapshot that added the file. After that has expired, the fields that have metrics tell. If neither does, reading the column is an error.
A partition's column is read from the file only if it has a field id, or its metrics agree with the partition. Metrics that do not are ignored.

Removing a reused name from the mapping would have been simpler, but files that are imported afterwards would lose their values.

**Cost.** The manifests of a table that has reused a name are parsed twice. A reuse cannot be seen once the catalog has removed the earlier schemas.

**Test.** `tests/test_files_without_ids.py`

**Found by** the outside tests of files and of known issues at a3f88f76.
