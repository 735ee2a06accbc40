# Flight SQL's JDBC driver stores other values, and does not roll back

Lost data. Partly fixed.

**How it showed.** 5000000000 was stored in an `integer` as 705032704, and 1.6 as 1. A timestamp lost its microseconds, and a `timestamptz` moved by the JVM's offset. Rows stayed deleted after `rollback()`.

**Cause.** The driver (18.3) converts each parameter to the type that the server announces, with Java's `intValue` and the like. It sends a timestamp as milliseconds of local time,
with no zone. Its `setAutoCommit` only sets a field, and its `commit` and `rollback` are empty methods.

**Fix.** Integer parameters, also in arrays, are announced as `bigint`, so the value arrives whole and the column refuses it with 22003. The documents no longer recommend this driver for writes.

**What is left.** The rest never reaches the server. That already tells clients that it has no transactions, and the driver does not ask. Announcing text for timestamps, or refusing this driver,
would give clear errors, but also to programs in UTC and in autocommit mode, which are right today.

**Test.** `tests/clients/test_flight.py::test_integers_are_asked_for_in_a_width_that_the_jdbc_driver_does_not_cut`, and expected to fail, `tests/known_issues/test_drivers.py`

**Found by** a tester of the clients.
