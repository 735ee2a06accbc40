# A query fails at once when its vended keys are refused

Outage (j2f). Fixed.

**How it showed.** 58030, after an attached Crossdock had restarted, or when keys expired while their catalog throttled.

**Cause.** Keys were renewed only at half their stated life, and a request gave up at its second refusal.
Fixing those was not enough: while it chose a query's files, the coordinator waited only 4 s for any other party's bucket. It now waits 2 minutes.

**Fix.** A refused request waits for the next keys, as long as it would for an outage, and fails if those are refused too. On the coordinator it wakes the renewal.
A worker has no message for that, so all keys are renewed after 4 s at first, and then at least every 45 s.

**Cost.** A long query loads each attached table that often. A request that the keys really forbid fails a quarter of a second later, or 4 s later on a worker.

**Test.** `tests/test_vended_settings.py`.

**Found by** the outside test of attached catalogs and files at dbe78dcf.
