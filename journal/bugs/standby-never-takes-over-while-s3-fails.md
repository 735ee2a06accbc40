# A standby does not take over while S3 fails a few requests

Hang. Fixed.

**How it showed.** With a tenth of requests failing, nobody served 45 s after the coordinator crashed.

**Cause.** Each failed read of the lease put the expiry 10 s off, so a takeover needed about 80 good answers in a row.

**Fix.** The standby adds up the time between good answers that showed the same lease. Only a gap of over 1.2 s counts as an outage,
and only the first of those allows the holder 10 s.

**Test.** `tests/test_takeover.py::test_a_standby_takes_over_though_every_tenth_request_fails`

**Found by** the outside review of 5eb2023.
