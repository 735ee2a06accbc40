# A table whose rename always fails cannot be dropped (k5g)

**Found by** the test of the fixes to attached catalogs at bd3c2388.

**How it showed.** A proxy answered every rename with 500 or 409, and no `DROP TABLE` succeeded.

**Cause.** Only a plain refusal led to the drop by name. These two were taken for passing failures.

**Fix.** The rename is sent three times, while the name still has the same table. Three such answers count as a refusal. A gateway's error or a timeout never does, since its request may be on its way.

**Cost.** Such a drop takes 0.6 s longer, and has the risk of any drop by name.

**Test.** `tests/test_attached_names.py::test_a_table_whose_rename_always_fails_is_dropped_unless_it_was_read`.
