# `current_setting` of an unknown name gives null

Wrong answer. Fixed.

**How it showed.** A query with `WHERE tenant = current_setting('app.tenant')` gave no rows. PostgreSQL fails with 42704, unless the call's second
argument allows a missing setting.

**Cause.** The function was a bare lookup in the catalog's table of settings.

**Fix.** A lookup that finds nothing raises PostgreSQL's error, unless that argument is true.

**Test.** `tests/clients/test_postgres_wire.py::test_settings`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
