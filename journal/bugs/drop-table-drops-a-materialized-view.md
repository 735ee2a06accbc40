# `DROP TABLE` drops a materialized view

Lost data. Fixed.

**How it showed.** `DROP TABLE IF EXISTS totals` dropped a materialized view of that name, and its query with it. PostgreSQL refuses.

**Cause.** A materialized view is a table with a property, and `DROP TABLE` did not look at it.

**Fix.** It fails with 42809. A table whose metadata cannot be read can still be dropped.

**Cost.** `DROP TABLE` reads the table's metadata first, unless that is in memory.

**Test.** `tests/test_transactions.py::test_a_mode_or_a_clause_is_obeyed_or_refused`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
