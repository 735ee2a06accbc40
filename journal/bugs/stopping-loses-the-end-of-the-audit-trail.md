# A coordinator that stops without a crash loses the end of the audit trail

Lost data. Fixed.

**How it showed.** After SIGTERM or a handover, a query whose client was slow to read had no row. After another coordinator was started, or a store's disk was replaced,
the acknowledged statements of the last 5 s had none.

**Cause.** An entry was queued only when its statement ended, and only a coordinator that was told to stop wrote the queue.

**Fix.** The trail knows its open entries. A coordinator that stops for any reason writes them and the queue. An open entry gets its query's error, or 57P01.
Nothing is written if no store has this cluster's disk, or if one has another cluster's.

**Cost.** A deposed coordinator whose stores do not answer exits or restarts 2 s later, or up to 4 s if one has lost its data. Its ports close as early as before.

**Test.** `tests/test_watching.py::test_a_coordinator_that_stops_saves_the_trail_with_what_is_under_way`

**Found by** a tester of the operator's tools.
