# A rename that is settled late undoes a `REVOKE` (k5b)

**Found by** the test of the fixes to attached catalogs at bd3c2388.

**How it showed.** A rename landed, and its catalog went away. `REVOKE` and `GRANT` on the new name were acknowledged later, and undone within seconds.

**Cause.** The cleaner replaced the new name's rights by the old name's, whatever had happened since.

**Fix.** `GRANT`, `REVOKE`, `OWNER TO` and a further rename first wait for renames to that name, and move their rights.

**Cost.** These fail while the catalog is away, if a rename to that name is not known to be complete and its old name has rights.

**Test.** `tests/test_attached_names.py::test_a_rename_that_is_settled_late_undoes_no_change_of_rights`.
