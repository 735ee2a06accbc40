# An error under a savepoint closes the portals that were opened before it

Broken promise. Fixed.

**How it showed.** A JDBC loop streamed a result, and guarded a statement for each row by a savepoint. After one of those failed, the next fetch gave 34000.

**Cause.** Any error closed all of the session's portals.

**Fix.** It closes those that came after the latest savepoint. The others give 25P02 until the transaction has been rolled back to it.

**Test.** `tests/clients/test_postgres_wire.py::test_an_error_under_a_savepoint_spares_the_portals_from_before_it`.

**Found by** a tester of the clients.
