# `FOR TIMESTAMP AS OF` shows half of a transaction

Wrong answer. Fixed.

**How it showed.** Each transaction added a row to two tables. At about half of the times in `system.table_versions`, one table had a row more than the other.

**Cause.** Each table's snapshot was dated when its own manifests had been written.

**Fix.** A commit takes one date, once it has its tables' turn. A table that a wrong clock has dated later keeps its own order, and
[a very slow commit](slow-commit-gives-its-tables-several-dates.md) can be dated anew. Other tools date their own snapshots.

**Test.** `tests/test_stored_values.py::test_no_earlier_time_shows_half_of_a_transaction`

**Found by** a tester of the operator's tools.
