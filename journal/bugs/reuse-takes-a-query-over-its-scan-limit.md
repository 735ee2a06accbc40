# Reuse takes a query over its scan limit

Broken promise (ru4). Fixed.

**How it showed.** A query of 14 MiB failed with 54001 under a limit of 17 MiB, the second time that it was sent. So did the third
of several queries for one value each, which read next to nothing by themselves.

**Cause.** Work for later queries counted against this one. A scout scanned the table for partial aggregates, found them too many,
and the query scanned it again. Slices read the rows of all values, and a page reads for its whole ranking.

**Fix.** A query under `max_scanned_mib` does none of the three (`may_scan_for_others`). It still uses results, and partial aggregates
that are complete. Not counting the extra bytes would have let a user scan many times the limit. An estimate of whether the work
fits would be wrong now and then, and the failure would be back.

Time limits are left alone. Whether a query meets one depends on the load anyway, and nearly every session has one.

**Cost.** After each change of a table, such users' aggregates scan all of it again, unless a user without a limit has run them.

**Test.** `tests/test_reuse_within_limits.py`. Pages have no test: that they can pass the limit was only read.

**Found by** the outside test of reuse at a3f88f76.
