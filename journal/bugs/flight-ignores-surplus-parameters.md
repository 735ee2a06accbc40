# Flight SQL ignores parameters that the statement has no place for

Broken promise. Fixed.

**How it showed.** `INSERT INTO t VALUES (?)` with two values stored the first and dropped the second. Over PostgreSQL's protocol that is an error.

**Cause.** Only a missing value was noticed, by the binder.

**Fix.** The number of values is compared with the statement's before it runs.

**Test.** `tests/clients/test_flight.py::test_a_parameter_that_the_statement_has_no_place_for_is_refused`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
