# Some statements gave up on another party's bucket after 4 s

Needless failure (kn59). Fixed.

**How it showed.** An outage of 15 s failed `CREATE VIEW`, a query that was reading a long Parquet footer, and the first query after a failover.
A request that was failing when its node was paused gave up as soon as the node woke.

**Cause.** The view's check never asked for patience. A long footer is read in turn, and gave up so as not to hold the turn. That an address had
answered was known only in memory. A request's patience was measured by a clock that runs through pauses.

**Fix.** The view's check waits, and can be cancelled meanwhile. A footer gives its turn back, waits until one byte can be read, and queues again.
Endpoints that a coordinator inherits are taken to be right. Noting each first answer in the root would have made a read commit. Every request's patience runs on a stopwatch that counts a pause as 2 s.

**Left.** An endpoint that only a catalog names is in doubt again if any connection is added before its first use.

**Cost.** A mistyped endpoint that is still there after a restart fails after 2 minutes, and not 4 s. Each request has one more timer.

**Test.** `tests/test_absent_buckets.py`

**Found by** our own list of known issues. The outside review of a3f88f76 reproduced the failover.
