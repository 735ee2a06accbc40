# A statement that waits for a handover ignores its time limits

Broken promise. Fixed.

**How it showed.** An `INSERT` with `statement_timeout` or `max_seconds` of 2 s came during a drain, and committed after 14 s.

**Cause.** The wait for the successor ended at a cancel or a hang-up, but had no deadline.

**Fix.** A PostgreSQL session's wait ends at its limit with 57014, just as if it had been cancelled.
Flight and HTTP requests are now read before they wait, so theirs do too. [The tunnel](../passing-clients-on.md) tells the successor how long a statement has waited.

**Test.** The tests of `tests/test_handover.py` that have `time_limit` in their names

**Found by** a tester of the operator's tools.
