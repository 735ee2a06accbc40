# A time of day that Flight SQL's JDBC driver sends is stored as another

Wrong answer. Fixed.

**How it showed.** `setTime` with 03:04:05 stored 00:00:11.045.

**Cause.** That driver writes milliseconds into whatever unit a parameter is said to have. We allowed for that in timestamps, but not in times.

**Fix.** A prepared statement asks for times in milliseconds too. Other drivers send the types that they have.

**Test.** `tests/clients/test_flight.py::test_times_are_asked_for_in_the_milliseconds_that_the_jdbc_driver_sends`. The driver itself, 18.3.0, was tried by hand.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
