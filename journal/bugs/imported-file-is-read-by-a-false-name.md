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

**Found later** by the outside test of fixes at e8ceb65e. That fix made loaded rows unreadable (22P04) once their version had expired, if the table had
reused a name before the load, as `ALTER .. TYPE numeric` does (t4a). Every schema with the measured fields counted as possible, also those from before
the rename. And a renamed column read as null once its name was reused, since names were only removed, never given back (t4b).

A split now has one naming for each possible schema, which both adds and removes names. The footer rules out those under which the file
would lack a measured field. A column is refused only if the rest find it in different places, so a member's name no longer counts against a column.
Our own catalog never moves a name in a mapping, so there the mapping decides if any possible schema agrees with it. The absence of metrics
is no evidence any more: a load records none for nested columns. In an attached table, two swapped names are still refused after expiry. The tests are in the same file.
