# A Flight connection that is opened during a handover times out

Broken promise. Fixed.

**How it showed.** A statement failed with "error reading server preface" while its coordinator drained.

**Cause.** The connection was held unread for the successor. A gRPC client counts the wait for the server's first HTTP/2 frame as part of connecting, which it gives 20 s or less.

**Fix.** The old coordinator speaks HTTP/2 itself, and [passes on single calls](../passing-clients-on.md).

**Test.** `tests/test_handover.py::test_a_flight_connection_is_greeted_while_it_waits_for_the_successor`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
