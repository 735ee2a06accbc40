# A name with blanks around its dot is no `regclass`

Broken promise. Fixed.

**How it showed.** To append, ADBC's PostgreSQL driver sends `'"public" . "t"'::regclass`, and was told that the table does not exist. `to_regclass` gave null.

**Cause.** The name was compared with its blanks.

**Fix.** Those around the name and around its first dot are dropped.

**Test.** `tests/clients/test_catalog_views.py::test_a_name_that_is_cast_to_regclass_is_read_as_sql_reads_it_and_must_exist`.

**Found by** a tester of the clients.
