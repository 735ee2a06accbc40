# SQLAlchemy cannot reflect an index through pg8000

Broken promise. Fixed.

**How it showed.** Reflecting a table that has an index raised a `TypeError`, and so did pandas' `read_sql_table`.

**Cause.** `pg_index.indoption` was described as `text`. The driver makes a list only of an `int2vector`.

**Fix.** It is described as one, and `pg_type` lists that type. In binary it is an array of `smallint`, whose subscripts count from 1.

**Test.** `tests/clients/test_catalog_views.py::test_the_options_of_an_index_are_an_int2vector`

**Found by** a tester of the clients.
