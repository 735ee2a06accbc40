# A coordinator that stops without a crash loses the end of the audit trail

Lost data. Fixed.

**How it showed.** After SIGTERM or a handover, a query whose client was slow to read had no row. After another coordinator was started, or a store's disk was replaced,
the acknowledged statements of the last 5 s had none, nor had those of all the time that the store had been away.

**Cause.** An entry was queued only when its statement ended, and only a coordinator that was told to stop wrote the queue.

**Fix.** The trail knows its open entries. A coordinator that stops for any reason writes them and the queue. An open entry gets its query's error, or 57P01.
That last batch does not wait behind an earlier one that needs a missing store.
A store that has come back empty gets its copy when it catches up. Nothing is written to a single store that has lost its data.

**Cost.** A deposed coordinator whose stores do not answer exits or restarts 2 s later. Its ports close as early as before.

**Test.** `tests/test_watching.py::test_a_coordinator_that_stops_saves_the_trail_with_what_is_under_way`, and the one after it

**Found by** a tester of the operator's tools, and one of the core.
