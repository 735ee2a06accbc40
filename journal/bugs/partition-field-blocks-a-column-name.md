# A renamed partition column's old name cannot be used again

Wrong refusal. Fixed for the cluster's tables.

**How it showed.** After `RENAME region TO old_region` in a table that is partitioned by it, `ADD region` gave 22023. So did a column `d_day` beside `day(d)`.

**Cause.** A partition field has a name of its own, and Iceberg lets no other column have it.

**Fix.** A field whose name a column takes is renamed in every partition spec, and a new field avoids the columns' names. Manifests know a field by its id, so none is rewritten.
Adding a new spec was rejected: the old one would keep the name, and equality deletes would no longer reach the older files.

**Left.** Iceberg's REST protocol cannot change a spec. So an attached table refuses the name, with a message that says why.

**Cost.** Other engines show the field under its new name, such as `region_1000`. An attached table also refuses the name of a former partition field.

**Test.** `test_a_column_may_take_the_name_of_a_partition_field` in `tests/test_iceberg_metadata.py`.

**Found by** the outside test of the core at dbe78dcf.
