# Two planted lies count as noticed because of other statements

Broken promise. Fixed.

**How it showed.** The lies about handovers drew up to 13 breaches that named other statements, so they would have passed though the judge missed them.

**Cause.** Each adds a handover to the record, which the judge then blames for real failures. The test asked only whether the check said anything.

**Fix.** A breach must name the planted statement. Two lies no longer depend on how long a read took, or on which coordinator it went to.

**Test.** `tests/test_promises.py::test_no_fault_breaks_a_promise`

**Found by** a tester of an earlier fix.
