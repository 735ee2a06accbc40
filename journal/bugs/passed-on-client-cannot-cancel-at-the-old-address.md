# A client that was passed on in a handover cannot cancel at the old address

Broken promise. Fixed.

**How it showed.** Two clients connected during a drain, and their endless queries ran at the successor. Their cancels went to the old coordinator's address, and were refused.
Cancelling at the successor's address works, as does closing the connection.

**Cause.** The old coordinator closes its ports a second after the successor's open, so that clients with a list of hosts move on and it can exit.

**Fix.** The ports stay open while a client that was passed on is left. Cancel requests go on to the successor, as do HTTP requests other than health checks.

`CANCEL QUERY` and `pg_cancel_backend` need a new login there, and a login does not say what it is for. Passing each on at once would bring every client with a list of hosts to the old process, which could
then never exit. Answering 57P03 was tried twice and undone: only some clients then try their next host, and one that knows no other cannot cancel by statement. So every login gets no answer for 3.5 s,
as from a paused coordinator, which a client with a list of hosts must be set to pass by anyway. One that stays is passed on, with the certificate that it was shown, and the successor checks its password.

The port closed when the last session that was passed on ended, though a login that was waiting just then was still passed on. Now it waits once, for up to 4.5 s, for such logins and for the sessions that they become.

That left a login that was waiting when the port closed after that. We thought that it could not be mended, since an open port lets further logins in. But a closed port fails those too.
So where the port used to close, it now refuses logins with 57P03, and closes after the last session.
Closing the port, and opening it again only if such a login stays, was built and undone. It passed this bug's test. But four clients that wait and connect for each statement then got in at every reopening, so the old
coordinator never exited, and `test_an_upgrade_to_another_build_fails_no_statement` failed.

**Cost.** While a passed-on session lasts, a login at the old address takes 3.5 s longer, and no new process can have those ports, now for up to 4.5 s more. Clients that wait so long, as JDBC's do, keep the old process
running for as long as their sessions overlap. A predecessor has two new messages for its successor.

**Test.** `tests/test_handover.py::test_a_client_that_was_passed_on_can_cancel_at_the_old_address`, and the three after it. Also `test_a_session_whose_login_waited_while_the_old_port_closed_can_cancel`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
