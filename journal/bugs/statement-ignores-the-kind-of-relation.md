# `ALTER VIEW` renames a table, and `ALTER TABLE` drops a materialized view's column

Lost data. Fixed.

**How it showed.** `ALTER TABLE ... DROP COLUMN` took a column from a materialized view, which could then never be refreshed. `CREATE OR REPLACE EXTERNAL TABLE`
replaced a view, whose query was lost, and a view replaced an external table. `ALTER VIEW`, `COMMENT ON` and `OWNER TO` took any relation, and `DROP VIEW`
and `DROP MATERIALIZED VIEW` an external table. PostgreSQL refuses them all.

**Cause.** The catalog keeps a materialized view as a table and an external table as a view, and each statement had its own check or none.
The parser turned `ALTER VIEW` into `ALTER TABLE`.

**Fix.** They share one check, which fails with 42809. As in PostgreSQL, `ALTER TABLE` still renames any relation or changes its owner, which dbt relies on, and renames
a materialized view's columns. `ALTER VIEW` now has its own command tag.

**Test.** `tests/test_stored_sql.py::test_a_statement_works_only_on_its_own_kinds_of_relation`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
