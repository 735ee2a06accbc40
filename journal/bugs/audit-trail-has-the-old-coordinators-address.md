# After a handover, the audit trail has the old coordinator's address for a client

Wrong answer. Fixed.

**How it shows.** An HTTP request that comes during a drain is run by the successor, which records the address that the old coordinator connected from.
By the code, so it is for Flight, and for any connection that comes between the drain's end and the successor's start. The user's name is right.

**Cause.** Such a connection is joined to the successor byte for byte. Only a PostgreSQL login that the old coordinator has read is passed on with its address.

**Fix.** Everything is passed on through [one tunnel](../passing-clients-on.md), which proves the cluster's secret and names the client.

**Test.** `tests/test_handover.py::test_the_trail_has_the_address_of_a_client_that_was_passed_on`, and the one for Flight and later logins

**Found by** a tester of the operator's tools.
