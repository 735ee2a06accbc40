# Now and then `max_scanned_mib` fails a query that needs far less

Broken promise (ru6). Open.

**How it showed.** One of ru4's new tests failed in a full run, and in 1 of 8 more. A query that reads 58 kB passed its limit of 8 MiB.

**Cause (a guess).** The limit counts a column that was fetched ahead, if it arrives before the filter has ruled all rows out.

**Test.** That test, now in `tests/known_issues/test_open_limits.py`. So nothing that must pass holds ru4's fix for slices.

**Found by** the full tests at 360f18b0.
