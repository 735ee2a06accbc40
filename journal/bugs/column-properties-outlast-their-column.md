# A column's properties keep its old name after a rename or a drop

Broken promise. Fixed.

**How it showed.** After `RENAME COLUMN` or `DROP COLUMN`, `write.metadata.metrics.column.X` named a column that was gone. Spark's `SET TBLPROPERTIES` then failed
with "Invalid metrics config", and the renamed column had lost its settings.

**Cause.** Iceberg keys these properties by name, and leaves it to the client that changes the schema to move them.

**Fix.** The same commit moves or removes each `write.*.column.NAME` of the column and its members, and its entries in `write.orc.bloom.filter.columns`, also at home.
We match that pattern because a list of settings would miss those that Iceberg adds. Properties that are already stale stay: remove them with `UNSET TBLPROPERTIES`.

**Test.** `tests/test_attached_changes.py::test_a_columns_properties_follow_its_rename_and_go_with_its_drop`

**Found by** a tester of attached catalogs.
