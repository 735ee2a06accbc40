# A client that was passed on in a handover cannot cancel at the old address

Broken promise. Partly fixed.

**How it showed.** Two clients connected during a drain, and their endless queries ran at the successor. Their cancels went to the old coordinator's address, and were refused.
Cancelling at the successor's address works, as does closing the connection.

**Cause.** The old coordinator closes its ports a second after the successor's open, so that clients with a list of hosts move on and it can exit.

**Fix.** The ports stay open while a client that was passed on is left. Cancel requests go on to the successor, as do HTTP requests other than health checks.

A login cannot be told from a cancel before its connection has been accepted, so it must be answered somehow. Passing it on would let new sessions keep the old process alive
until it is killed, and then be cut. A first fix answered 57P03 at once, as PostgreSQL does while it shuts down, and was undone: a client that tries its next host only when it
gets no answer failed 273 logins in five minutes. Giving 57P03 after 5 s of silence still failed those that waited longer. libpq and JDBC understand that error, and by default begin by asking for TLS,
so now only such logins get it. Any other gets no answer for 5 s, in which most move on, and is then passed on.

**Still open.** A client that is refused and knows no other host cannot open a session for `CANCEL QUERY` or `pg_cancel_backend`. `promises handover` can hang on that.

**Cost.** While a passed-on session lasts, a login of the second kind at the old address takes up to 5 s longer, or is closed if the port closes first,
and no new process can have those ports.
A predecessor has a new message for its successor.

**Test.** `tests/test_handover.py::test_a_client_that_was_passed_on_can_cancel_at_the_old_address`, and the test after it. For what is open, `tests/known_issues/test_outages.py::test_a_query_that_was_passed_on_can_be_cancelled_by_a_statement_at_the_old_address`
