# Maintenance had an administrator's limits

Hang (h1a). Fixed.

**How it showed.** With `max_queries = 1` on the administrator whose name sorts first, a compaction deadlocked with that user's `UPDATE`. With `max_scanned_mib = 1`, a table was never compacted.

**Cause.** A step borrows an administrator for the rights, and got the limits too. It took the table's turn before the gate, and statements take them in the other order.

**Fix.** `Session::limits` is the one source of a session's limits, and gives maintenance only its own share.

**Cost.** None.

**Test.** `tests/test_maintenance.py::test_maintenance_has_none_of_an_administrators_limits`

**Found by** the outside test of jobs and maintenance at b27f5502.
