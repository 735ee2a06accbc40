# A drain never ends while short loads overlap, and then fails the last of them

Broken promise. Fixed.

**How it showed.** Three clients each ran loads of 2 s in a loop. After SIGTERM the coordinator went on taking new ones for all its 25 s, and then failed those that had just begun. Every other statement waited for that long.

**Cause.** A load opens new connections as it goes. So while one was open, every new HTTP connection was served, whatever it was for.

**Fix.** During a drain, a new connection is served only if it is for a load that is open, or watches or cancels queries. Any other goes to the successor. A connection that was open before is closed after its next answer.

**Cost.** `/api/sql` and the Iceberg catalog now wait for the loads that are draining, as PostgreSQL's statements did. Each request of such a load takes a new connection.

**Test.** `tests/test_handover.py::test_a_drain_takes_no_new_load_while_it_waits_for_an_earlier_one`

**Found by** a tester of the operator's tools.
