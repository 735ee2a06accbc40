# A client that was passed on in a handover cannot cancel at the old address

Broken promise. Open.

**How it showed.** Two clients connected during a drain, and their endless queries ran at the successor. Their cancels went to the old coordinator's address, and were refused.
Cancelling at the successor's address works, as does closing the connection.

**Cause.** The old coordinator closes its ports a second after the successor's open, so that clients with a list of hosts move on and it can exit.

**Fix.** Tried and undone. The PostgreSQL port stayed open while any passed-on session was left, sent cancel requests on to the successor, and answered logins with 57P03,
as PostgreSQL does while it shuts down. Cancels then worked, also over TLS. But a client that tries its next host only when a connection is refused could not log in for
as long: 273 logins failed in one run of five minutes under faults. That is worse. A login cannot be told from a cancel before the connection has been accepted. If logins were
passed on too, new sessions would keep the old process alive, and be cut when it is killed.

**Test.** `tests/known_issues/test_disks.py`
