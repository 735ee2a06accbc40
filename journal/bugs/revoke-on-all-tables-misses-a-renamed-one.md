# `REVOKE ON ALL TABLES` misses a table that is being renamed (k5e)

**Found by** the test of the fixes to attached catalogs at bd3c2388.

**How it showed.** The statement was acknowledged, and the grant then followed the table to its new name.

**Cause.** The listing showed the temporary name, which holds no rights.

**Fix.** The statement waits for the schema's renames, settles the tables that it finds aside, and lists again until no new rename has come between.

**Cost.** A second listing, for an hour after a rename in that schema.

**Test.** `tests/test_attached_names.py::test_a_revoke_on_all_tables_reaches_one_that_is_being_renamed`.
