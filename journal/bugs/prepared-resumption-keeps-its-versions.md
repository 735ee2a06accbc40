# A prepared `RESUME QUERY` keeps its versions as long as its connection lasts

Leak, and a broken promise. Fixed.

**Who found it.** The outside test of tables at a3f88f76 (tb12).

**How it showed.** Erased rows stayed in the store until an idle connection was closed.

**Cause.** The parsed statement held the orphan, and so its table versions.

**Fix.** It holds only the query's id. Each execution looks the orphan up.

**Cost.** None.

**Test.** `test_a_prepared_resumption_that_has_ended_keeps_no_files` in tests/test_resuming.py.
