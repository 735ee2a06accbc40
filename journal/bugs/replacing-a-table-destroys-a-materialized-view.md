# Replacing a table destroys a materialized view of that name

Lost data. Fixed.

**How it showed.** `adbc_ingest(..., mode="replace")` and `CREATE OR REPLACE TABLE` turned a materialized view into a plain table, and its query was
gone. `DROP TABLE ... RESTRICT` and `DROP COLUMN ... RESTRICT` dropped what such a view read.

**Cause.** The catalog keeps a materialized view as a table, and these statements asked only the catalog what a name is.

**Fix.** Both kinds of replacement go through one function, which refuses it with 42809. `RESTRICT` looks at materialized views too.

**Cost.** A drop with `RESTRICT` reads every table's metadata.

**Test.** `tests/clients/test_flight.py::test_an_ingestion_does_not_replace_a_materialized_view`,
`tests/test_transactions.py::test_a_mode_or_a_clause_is_obeyed_or_refused`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
