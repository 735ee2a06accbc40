# An external table is listed as a materialized view, and shown as a view

Wrong answer. Fixed.

**How it showed.** Its `relkind` was `m`, and `information_schema.tables` lacked it. A tool that drops by kind sent `DROP MATERIALIZED VIEW`, which was refused.
`SHOW CREATE TABLE` gave a `CREATE VIEW`.

**Cause.** It is stored as a view, and any table with a query was taken for a materialized view.

**Fix.** The catalog tables show no query for it. `SHOW CREATE TABLE` gives `CREATE EXTERNAL TABLE`, from the arguments of the stored query, so that existing
tables need no change. Declared columns appear as the option `columns`.

**Test.** `tests/test_stored_sql.py::test_an_external_table_is_listed_and_shown_as_a_table`

**Found by** a tester of an earlier fix.
