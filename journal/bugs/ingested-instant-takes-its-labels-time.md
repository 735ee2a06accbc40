# An instant that is ingested into a `timestamp` column gets another time than by `INSERT`

Lost data. Fixed.

**How it showed.** One instant was stored as 09:00 if its Arrow type named Tokyo, and as 00:00 if it named UTC.

**Cause.** A cast takes the zone from its operand's type. In a statement that is the session's, but Arrow data came with its own.

**Fix.** Ingested instants are given the session's zone before they are converted, as in PostgreSQL's assignment.

**Test.** `tests/test_stored_values.py::test_an_ingested_instant_has_the_local_time_that_an_insert_gives_it`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
