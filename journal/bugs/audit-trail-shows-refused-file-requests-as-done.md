# The audit trail shows refused requests for files as done

Broken promise. Fixed.

**How it showed.** A writer's attempts to download the catalog's root, to write into the audit trail, and to replace or delete a live file were all
refused, and all recorded as successes. Opening a missing table left no row.

**Cause.** The entry was closed as soon as the user's rights had been checked, before the path and the file were.

**Fix.** It stays open until those are checked too. The same goes for a load into a materialized view.

**Test.** `tests/clients/test_rights_by_detours.py::test_the_audit_trail_has_each_refusal_of_the_iceberg_catalog`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
