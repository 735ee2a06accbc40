# Flight SQL's JDBC driver stores other values, and does not roll back

Lost data. Fixed.

**How it showed.** 5000000000 was stored in an `integer` as 705032704, and 1.6 as 1. A timestamp lost its microseconds, and a `timestamptz` moved by the JVM's offset. Rows stayed deleted after `rollback()`.

**Cause.** The driver (18.3) converts each parameter to the type that the server announces, with Java's `intValue` and the like. It sends a timestamp as milliseconds of local time,
with no zone. Its `setAutoCommit` only sets a field, and its `commit` and `rollback` are empty methods.

**Fix.** Integer parameters, also in arrays, are announced as `bigint`, so the value arrives whole and the column refuses it with 22003.
Times are announced as text, so a `Timestamp` fails in the client and a string arrives whole. The driver's sessions are read-only unless the header `crossdock-autocommit`
says that the program wants no rollback. We had feared for programs in UTC and in autocommit mode, which were right. They now get an error that names the one change that they need, where the others lost data without a word.
Version 18.3 calls itself only `grpc-java`, so every Java client is treated so.

**What no server can see.** The driver cuts 1.6 to 1 before it sends it, so the message is that of a program which gave 1. Announcing a decimal would make it refuse `setInt`.
It also shifts a `timestamp` after it has received the right one.

**Test.** `tests/clients/test_flight_jdbc.py`, and `tests/clients/test_flight.py::test_integers_are_asked_for_in_a_width_that_the_jdbc_driver_does_not_cut`

**Found by** a tester of the clients.
