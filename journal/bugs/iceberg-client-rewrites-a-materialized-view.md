# An Iceberg client rewrites the query of an administrator's materialized view

Security hole. Fixed.

**How it showed.** A writer set the property `crossdock.query`, and the next refresh handed them `system.audit`.

**Cause.** Clients could set any property, and the view kept its owner. A table that a client created had no owner, so it was refreshed as
whoever asked.

**Fix.** A client's commit may change no `crossdock.` property but the two for retention. A table that is created or registered there
belongs to its creator.

**Test.** `tests/test_iceberg.py::test_a_client_cannot_rewrite_the_query_of_a_materialized_view`,
`test_whoever_creates_a_table_through_the_catalog_owns_it`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
