# A coordinator that is cut off with the first store answers for good, once that store is replaced

Wrong answer. Partly fixed.

**How it showed.** One rack held the coordinator, the first of two stores and one worker of three. It was cut off, and the operator gave the others an empty first store
and a new coordinator. Clients that still reached the old one read old rows, and a dropped user logged in.

**Cause.** A statement asked only the first store whether its coordinator had been replaced. Since stores can be refilled, a takeover need not pass through that one.

**Fix.** A coordinator that has fewer than half of its workers asks the second store too. With half or more, it cannot tell this from the death of the second
store and some workers, through which reads must go on. Nor can the other side tell that the first store is alive. Only the operator knows, so the old store
must be stopped before it is replaced.

**Cost.** While most workers are away, each statement makes one more read, and waits if the second store is away too.

**Test.** `tests/test_replaced_coordinator.py::test_one_that_is_cut_off_with_the_first_store_and_few_workers_answers_nothing`. Still open: `tests/known_issues/test_disks.py::test_a_coordinator_that_is_cut_off_with_the_first_store_and_most_workers_answers_nothing`

**Found by** a tester of the core.
