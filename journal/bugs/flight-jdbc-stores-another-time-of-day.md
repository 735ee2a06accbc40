# A time of day that Flight SQL's JDBC driver sends is stored as another

Wrong answer. Fixed.

**How it showed.** `setTime` with 03:04:05 stored 00:00:11.045.

**Cause.** That driver writes milliseconds into whatever unit a parameter is said to have. We allowed for that in timestamps, but not in times.

**Fix.** At first a prepared statement asked for times in milliseconds too. Now it asks that driver [for text](flight-jdbc-driver-stores-other-values.md).

**Test.** `tests/clients/test_flight_jdbc.py`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
