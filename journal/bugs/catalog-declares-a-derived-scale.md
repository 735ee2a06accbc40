# The catalog reports a scale that nobody declared

Lost data. Fixed.

**How it showed.** A dbt model gained `0.0 AS discount`. dbt read that column's type from `information_schema.columns` as `numeric(p, 1)`, and added such a column to its table. A later 0.25 was stored as 0.3.

**Cause.** [`SHOW CREATE TABLE`](show-create-declares-a-scale.md) knew which scales were declared, and the catalog's views did not.

**Fix.** As in PostgreSQL, any other `numeric` of a table or a view has no modifier, precision or scale there. To describe a query now notes where its scales come from, as `CREATE TABLE AS` does.

**Cost.** No column of a materialized view reports a scale, since those do not record which were declared.

**Test.** `tests/clients/test_catalog_views.py::test_only_a_declared_scale_is_reported`

**Found by** a tester of the clients.
