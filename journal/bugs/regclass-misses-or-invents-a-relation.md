# `'name'::regclass` gives null for a missing table, and for a name in capitals

Wrong answer. Fixed.

**How it showed.** `SELECT 'nothing'::regclass`, which is how scripts test that a table exists, succeeded. `to_regclass('ORDERS')` was null, and so was an
index without its schema.

**Cause.** The cast was a bare lookup of the text as it was written.

**Fix.** What is not in quotes is folded, and an index is looked for in the search path. A literal or a parameter that names nothing fails with 42P01.
Numbers and the names of PostgreSQL's own relations are exempt, since tools cast many that have no number here.

**Test.** `tests/clients/test_catalog_views.py::test_a_name_that_is_cast_to_regclass_is_read_as_sql_reads_it_and_must_exist`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
