# A table whose rename always fails cannot be dropped (k5g)

**Found by** the test of the fixes to attached catalogs at bd3c2388.

**How it showed.** A proxy answered every rename with 500 or 409, and no `DROP TABLE` succeeded.

**Cause.** Only a plain refusal led to the drop by name. These two were taken for passing failures.

**Fix.** The rename is sent three times, while the name still has the same table. Three such answers count as a refusal. A gateway's error or a timeout never does, since its request may be on its way.

**Reversed.** Such a drop could take the next table of that name, so [it is now refused](../never-drop-by-name.md).

**Test.** `tests/test_attached_names.py::test_a_table_that_cannot_be_set_aside_is_neither_dropped_nor_renamed`.
