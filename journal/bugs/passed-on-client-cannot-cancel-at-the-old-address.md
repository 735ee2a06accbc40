# A client that was passed on in a handover cannot cancel at the old address

Broken promise. Open.

**How it showed.** Two clients connected during a drain, and their endless queries ran at the successor. Their cancels went to the old coordinator's address, and were refused.
Cancelling at the successor's address works, as does closing the connection.

**Cause.** The old coordinator closes its ports a second after the successor's open, so that clients with a list of hosts move on and it can exit.

**Fix.** Not attempted. If the ports stayed open and passed everything on, new sessions would keep the old process alive, and be cut when it is killed. The likely fix keeps
the PostgreSQL port open for cancel requests alone, and answers logins with 57P03. Not every driver then tries its next host.

**Test.** `tests/known_issues/test_disks.py`
