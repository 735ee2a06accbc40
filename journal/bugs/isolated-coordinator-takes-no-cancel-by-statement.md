# A coordinator that has lost both its store and its workers cannot be told `CANCEL QUERY`

Broken promise. Open.

**How it showed.** A coordinator was cut off from every other node for 14 s. `pg_cancel_backend` from a new connection ended a query there only after 10 s, when the cut healed.
Cancel requests, timeouts, closing the connection and sessions that are already open all work meanwhile.

**Cause.** Such a coordinator has very likely been replaced, so logins wait for the store. Otherwise it would
[let in users who have been dropped](replaced-coordinator-serves-dropped-users.md).

**Fix.** Not attempted. Letting in those who have a query in flight would widen that hole. Failing the queries instead would break the promise that they outlast a cut.

**Test.** `tests/known_issues/test_disks.py`
