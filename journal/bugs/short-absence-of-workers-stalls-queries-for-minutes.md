# While the second store is away, a short absence of the workers stalls queries for 2 minutes

Hang. Fixed.

**How it showed.** The workers were paused for 2 s. Queries that needed nothing of that store then waited 115 s.

**Cause.** [A coordinator without its workers asks the second store](coordinator-cut-off-with-the-first-store-answers-for-good.md). It went on waiting for the answer when they were back, and all statements share that check.

**Fix.** The wait ends when half of the workers are back.

**Test.** `tests/test_replaced_coordinator.py::test_one_that_lacks_the_second_store_answers_again_as_soon_as_its_workers_are_back`

**Found by** a tester of an earlier fix.
