# A coordinator that has lost both its store and its workers cannot be told `CANCEL QUERY`

Broken promise. Fixed.

**How it showed.** A coordinator was cut off from every other node for 14 s. `pg_cancel_backend` from a new connection ended a query there only after 10 s, when the cut healed.
Cancel requests, timeouts, closing the connection and sessions that are already open all work meanwhile.

**Cause.** Such a coordinator has very likely been replaced, so logins wait for the store. Otherwise it would
[let in users who have been dropped](replaced-coordinator-serves-dropped-users.md).

**Fix.** A user who has a query to cancel there is let in after a second, and others still wait. Cancelling is harmless either way: if the coordinator has not been replaced
its list of users is right, and if it has, none of its queries can end well. Such a session sees no other user's SQL. The password is now checked before the wait, and the verdict given after it.
Failing the queries instead would break the promise that they outlast a cut.

**Test.** `tests/test_replaced_coordinator.py::test_a_query_can_be_cancelled_while_the_store_and_every_worker_are_away`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
