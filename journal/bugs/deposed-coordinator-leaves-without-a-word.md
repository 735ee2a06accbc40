# A deposed coordinator closes its clients' connections without an error

Broken promise (part of kn68). Fixed, except for commits in flight.

**How it showed.** The judge allowed any error without a SQLSTATE near a coordinator's death. In a record, most clients of a coordinator that had been
replaced, or that restarted for an empty store, got "server closed the connection unexpectedly". The manual promises 57P01, whose hint has the id for `RESUME QUERY`.

**Cause.** The same event failed the queries and ended the future that served the ports. Whether an error got out first was a race.

**Fix.** The coordinator keeps its ports until every connection has sent its error and closed (`Handover::dismiss_clients`). So does one that gets SIGTERM without a standby.

**Cost.** It exits or restarts up to 2 s later, if a client does not read or sits in a transaction. Its resignation does not wait for that.

**Still open.** A commit whose outcome is not known within those 2 s ends with a closed connection. Clients must take that as "may have been saved", which is true.

**Test.** `tests/test_replaced_coordinator.py::test_clients_are_told_why_their_queries_fail_before_the_coordinator_goes`, and *failures_have_a_cause* in the check of the promises.

**Found by** a developer, who read what the judge had excused. The outside review of a3f88f76 found the excuse.
