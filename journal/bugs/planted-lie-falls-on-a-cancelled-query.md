# A planted lie falls on a query that its client had cancelled

Broken promise. Fixed.

**How it showed.** Every promise was kept, and the test failed all the same: the judge did not notice a query that a handover had given no time.

**Cause.** The lie took the record's first complete read. Its client had sent a cancel just too late, and the judge rightly excuses such a statement.

**Fix.** The lies about handovers say that the client did not give up. The judge is unchanged, and finds every lie in that same record.

**Test.** `tests/test_promises.py::test_no_fault_breaks_a_promise`

**Found by** a run of that test.
