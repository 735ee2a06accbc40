# A table's properties from another tool run as an administrator's SQL

Security hole. Fixed.

**How it showed.** A writer created a table through the Iceberg catalog, or wrote a metadata file, with the property `crossdock.query`. Once an administrator
registered the table or took it over, the writer refreshed it and read the audit trail. A default of theirs was also pasted into `SHOW CREATE TABLE`, with any statements that it held.

**Cause.** Our own properties were guarded against commits, but not against creation. `SHOW CREATE TABLE` trusted them.

**Fix.** A table that arrives in either way loses its query, so only SQL makes a materialized view. It keeps its defaults, keys and types. A default is shown,
there and in `pg_catalog`, only if it is one expression, and an option only if it is a number.

**Cost.** A materialized view that is dropped and registered again comes back as a plain table. One that was planted before this fix stays, and is listed in `pg_matviews` with its query.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_table_that_is_created_through_iceberg_or_registered_is_no_materialized_view`, and the one after it

**Found by** a tester of an earlier fix.
