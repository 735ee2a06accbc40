# `ON ALL TABLES IN SCHEMA` does not find an attached schema

Broken promise. Open.

**How it showed.** `GRANT` and `REVOKE ... ON ALL TABLES IN SCHEMA lake.sales` say that the schema does not exist. No right changes.

**Cause.** `objects_named` expands the phrase from the cluster's own catalog, and asks no other.

**Fix.** None yet. It needs the other catalog's listing and our views there. A `REVOKE` must also reach rights on names that the listing now lacks, since rights there go by name.

**Test.** `tests/known_issues/test_lake.py::test_rights_are_granted_and_revoked_on_all_tables_in_an_attached_schema`

**Found by** a tester of attached catalogs.
