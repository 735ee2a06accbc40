# `INSERT ... SELECT` fails once its table has gained a column

Broken promise. Fixed.

**How it showed.** Without a list of columns, a query that had fewer than the table gave 42601. PostgreSQL gives the last ones their defaults.

**Cause.** The columns were counted before binding, which is possible only for `VALUES`.

**Fix.** The binder accepts a shorter result where no columns are listed, whatever the query is.

**Test.** `tests/test_changes.py::test_a_query_may_leave_the_last_columns_to_their_defaults_unless_they_are_listed`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
