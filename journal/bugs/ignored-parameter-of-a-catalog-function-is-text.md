# SQLAlchemy cannot reflect a table through asyncpg

Broken promise. Fixed.

**How it showed.** asyncpg refuses the parameters of SQLAlchemy's queries of the catalog, since some are described as text.

**Cause.** There were two. The bodies of `pg_get_indexdef` and others ignore an argument, so the cast on a parameter there was never seen.
And in `oid = CAST($1::regclass AS regclass)` the second cast turned the number into a name again, so that the query could not be planned.

**Fix.** An ignored argument that has a parameter is bound beside the body. In a comparison the second cast is dropped.
By hand, SQLAlchemy 2.1 then reflected the same columns, keys, indexes and comments through asyncpg as through psycopg.

**Test.** `tests/clients/test_catalog_views.py::test_a_parameter_that_a_catalog_function_ignores_has_the_type_of_its_cast` and the one after it

**Found by** a tester of an earlier fix.
