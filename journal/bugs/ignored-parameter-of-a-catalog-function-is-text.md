# SQLAlchemy cannot reflect a table through asyncpg

Broken promise. Open.

**How it showed.** asyncpg refuses the parameters of SQLAlchemy's queries of the catalog, since some are described as text.

**Cause.** Read for one query only: the body of `pg_get_indexdef` ignores its third argument, so the cast on that parameter is never seen.

**Fix.** None was tried. Reflection works through psycopg and pg8000.

**Test.** `tests/known_issues/test_views.py::test_a_parameter_that_a_catalog_function_ignores_has_the_type_of_its_cast`

**Found by** a tester of an earlier fix.
