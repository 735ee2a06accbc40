# Loads, ingestion and Flight's parameters drop nanoseconds, and accept zero bytes in text

Lost data. Open.

**How it showed.** A timestamp of 1.000000001 s is stored as 1 s. Text with a zero byte, which SQL and `COPY` refuse, is stored.

**Cause.** A table's timestamps have microseconds, and Arrow data is cast to them. Its strings are not searched for zero bytes.

**Fix.** None yet. Refusing nanoseconds would refuse data frames that load today, as `docs/tables.md` says that they do, and
PostgreSQL does not keep them either. Keeping them needs version 3 of Iceberg's format. The check for zero bytes was not
attempted.

**Test.** `tests/known_issues/test_values.py::test_an_ingestion_refuses_what_a_column_cannot_hold`
