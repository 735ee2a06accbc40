# After a handover, the audit trail has the old coordinator's address for a client

Wrong answer. Open.

**How it shows.** An HTTP request that comes during a drain is run by the successor, which records the address that the old coordinator connected from.
By the code, so it is for Flight, and for any connection that comes between the drain's end and the successor's start. The user's name is right.

**Cause.** Such a connection is joined to the successor byte for byte. Only a PostgreSQL login that the old coordinator has read is passed on with its address.

**What was tried.** No fix was written. An address can be believed only inside the TLS that proves the cluster's secret, so every connection would have to be passed on in that.
A port without TLS would then have to wait for each connection's first byte before it serves it, which changes how drains and limits treat silent connections.

**Test.** `tests/known_issues/test_outages.py::test_the_trail_has_the_address_of_a_client_that_was_passed_on`

**Found by** a tester of the operator's tools.
