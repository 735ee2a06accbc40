# A commit does not check the rights on a table that it renamed, or on an attached catalog

Security hole. Fixed.

**How it showed.** After `BEGIN; ALTER TABLE t RENAME TO u`, an insert into `u` or a change of its owner committed although the right was revoked
meanwhile. So did a demoted administrator's `GRANT ALL ON CATALOG lake TO me`.

**Cause.** A check was remembered for the commit only if the root had an object of that name. Any other was taken for one that the transaction had
made.

**Fix.** Every check is remembered. For an object that the transaction has made or renamed, what is remembered is the right's source: the role that
its own list names, the schema or catalog above it, or being an administrator.

**Test.** `tests/clients/test_rights.py::test_renaming_a_table_first_does_not_let_a_change_outlast_its_right`,
`tests/test_attached_faults.py::test_a_grant_on_an_attached_catalog_does_not_commit_after_a_demotion`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
