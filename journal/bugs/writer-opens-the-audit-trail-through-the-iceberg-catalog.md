# A writer opens the audit trail by replacing a list through the Iceberg catalog

Security hole. Fixed.

**How it showed.** An administrator's view showed the rows of `system.audit` that a materialized view allowed. A writer put a table of their own in
its place through the Iceberg catalog, or committed other rows to it and called that a compaction.

**Cause.** Only SQL and loads recorded who had placed a relation.

**Fix.** So do creating and registering a table through that catalog, and any commit there that gives a materialized view other files.

**Cost.** After a writer's tool has compacted a materialized view, a view that combines it with the audit trail or a closed attached table must be
created again.

**Test.** `tests/clients/test_rights.py::test_a_writer_gains_no_row_of_the_audit_trail_through_the_iceberg_catalog`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
