# A rewrite respells another tool's text

Wrong answer (t2c). Fixed.

**How it showed.** PyIceberg stored `'DE '` in a `char(3)`. After `OPTIMIZE`, or an `UPDATE` of another column, it was `'DE'`, and an
equality delete of `'DE '` missed the row. `jsonb` and `timetz` were respelled too.

**Cause.** Rewrites read through the scan that normalizes such text, and the writer normalized it again.

**Fix.** `TableColumn::verbatim` is the column as plain text. Moved rows are read and written through it. The query of an `UPDATE` or
`MERGE` reads it beside the real column, for the clauses that do not assign it.

Scans take the text in our own files as normalized, so that alone would have shown the padding. The writer therefore looks at verbatim
values, and names in the footer each column that has a foreign spelling. Scans treat those columns as another tool's.

The first attempt let the copies show in `to_jsonb(t)` inside an `UPDATE`. They are now hidden as a row's position is.

**Cost.** A rewrite parses every `jsonb` value that it moves, also our own. That was not measured. Earlier releases do not know the mark,
and show such values as they are stored.

**Test.** `tests/test_foreign_text.py`

**A lead that is no fault of the reader.** An equality delete in one partition misses loaded files, which have the unpartitioned spec.
Iceberg's specification demands that: the spec and the partition must both be equal, unless the delete file has no partition.
Applying it would delete rows that other engines show. `test_an_equality_delete_of_one_partition_applies_only_to_files_of_its_spec`
has both cases. A writer of such deletes is still surprised, as after any change of partitioning. Only a load that cuts up its files
would spare it that.

**Found by** the outside test of attached catalogs at ff99bbb2.
