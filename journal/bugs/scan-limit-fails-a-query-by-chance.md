# Now and then `max_scanned_mib` fails a query that needs far less

Broken promise (ru6). Fixed.

**How it showed.** One of ru4's new tests failed in a full run, and in 1 of 8 more. A query that reads 58 kB passed its limit of 8 MiB.

**Cause.** The limit counted bytes as they came from the store. So a column that was fetched ahead counted if it arrived before the filter had ruled all rows out.

**Fix.** It counts a block when a decoder takes it, whether from the store or a cache.

**Cost.** Footers, indexes and what is fetched in vain no longer count.

**Test.** That test, unchanged, in `tests/test_reuse_within_limits.py`. Another there has both columns come in one request, and so fails every time without the fix.

**Found by** the full tests at 360f18b0.
