# During a handover, no query can be cancelled

Broken promise. Partly fixed.

**How it showed.** After SIGTERM, cancel requests and the console waited for up to 25 s, and one runaway query kept every new client
out meanwhile.

**Cause.** Every new connection was held unread, to be passed on to the successor.

**Fix.** A held connection's first bytes are looked at. A cancel request is served, and so are the console's requests to watch and
cancel. An encrypted connection shows nothing, and once it is decrypted it can no longer be passed on, so those still wait. So do
`CANCEL QUERY` and `pg_cancel_backend`: their session looks like any other until it has logged in, and cannot be passed on after that. Closing the
query's own connection cancels it in any case.

**Test.** `tests/test_standby.py::test_a_query_can_be_cancelled_during_a_handover`. What is left is in
`tests/known_issues/test_disks.py`.
