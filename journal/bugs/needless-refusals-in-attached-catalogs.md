# An attached catalog refuses `ALL TABLES IN SCHEMA`, a `void` field and a renamed column's name

Broken promise (kn58). Fixed, but for names beside other engines' files.

**How it showed.** The grant gave 42704, a write to a table with a `void` partition field 0A000, and the new column 42701.

**Cause.** The grant knew only our own schemas. The writer had no such transform. A name mapping never gave up a name, whether or not a file needed it.

**Fix.** The grant lists the namespace, and fails if that is closed, so that no `REVOKE` silently does nothing. The writer gives null for `void`, and scans still do not skip by it. A void that still has its column's name is renamed in memory, since the `iceberg` crate refuses it.
In an attached table the name passes to the new column, if the commit finds that Crossdock wrote every file of every branch.

**Cost.** An `ALTER` that reuses a name reads the manifests of all branches.

**What is left.** Another engine's file keeps the name taken even if it has field ids, since only its footer could tell.

**Test.** `tests/test_attached_layouts.py`, `tests/test_attached_rights.py::test_rights_are_granted_and_revoked_on_all_tables_in_an_attached_schema`

**Found by** the outside review of known issues at a3f88f76.
