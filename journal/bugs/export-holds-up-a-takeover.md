# On S3, an export in flight makes a takeover last 30 s longer

Outage (h1i), a regression. Fixed.

**How it showed.** The standby served after 33.5 s, against 3 s with an `INSERT` in flight. Its log called the running workers absent.

**Cause.** Every takeover on a bucket settles the exports that were under way. That is a commit, and commits had come to need a worker as their witness.
It was awaited while the catalog was being opened, and workers join only after that. So it ended by its timeout.

**Fix.** The coordinator awaits it as the last step of its start. Running it in the background was rejected, since the first queries of such a folder would fail.
No other step of opening the catalog commits.

**Cost.** None. A start with such an export and no worker at all still waits for 30 s.

**Test.** `tests/test_exports_at_a_takeover.py`.

**Found by** the outside test of jobs at b27f5502.
