# A statement that waits for a handover ignores its time limits

Broken promise. Partly fixed.

**How it showed.** An `INSERT` with `statement_timeout` or `max_seconds` of 2 s came during a drain, and committed after 14 s.

**Cause.** The wait for the successor ended at a cancel or a hang-up, but had no deadline.

**Fix.** A PostgreSQL session's wait ends at its limit with 57014, just as if it had been cancelled.

**What is left.** Flight and HTTP requests are passed on unread, so the old coordinator knows neither their user nor their limit. And the successor is not told how long a statement has waited,
so one can take up to twice its limit. Both need a change in what coordinators tell each other, which has not been tried. `--drain-seconds` bounds the drain.

**Test.** `tests/test_handover.py::test_a_statement_that_waits_for_the_successor_ends_at_its_time_limit`, and expected to fail,
`tests/known_issues/test_outages.py::test_a_statement_over_http_that_waits_for_the_successor_ends_at_its_time_limit` and the one after it

**Found by** a tester of the operator's tools.
