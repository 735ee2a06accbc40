# During a handover, no query can be cancelled

Broken promise. Fixed.

**How it showed.** After SIGTERM, cancel requests and the console waited for up to 25 s, and one runaway query kept every new client
out meanwhile.

**Cause.** Every new connection was held unread, to be passed on to the successor.

**Fix.** Looking at a held connection's first bytes served only plain cancel requests and the plain console: an encrypted connection shows nothing, and a session
that will say `CANCEL QUERY` looks like any other until it has logged in. Now such a latecomer is decrypted and logs in. What watches or cancels is served. For any
other request, the connection is passed on inside the TLS that nodes use between themselves. The successor is told the user and the cancel key, and is sent the
session's `SET` and `BEGIN` statements again. Simply serving latecomers would have let new work hold up the drain, and then be cut short by its end.
The successor's answers to those statements were at first ignored, so a setting that another build refuses would have been lost unnoticed. The session is now closed
then. And a `Query` after a failed `Bind` gets no answer, for which the old coordinator waited for ever: such requests now wait for the successor.
Once the handover is over, cancels are [passed on](passed-on-client-cannot-cancel-at-the-old-address.md).

**Cost.** The PostgreSQL and HTTPS ports take a new kind of connection from a predecessor, so handing over to an earlier version closes those clients' connections.
A latecomer's `SET` is twice in the audit trail. A latecomer that has watched or cancelled gets 57P01 for anything else.

**Test.** `tests/test_handover.py`

**Found by** the outside review of 5eb2023.
