# A coordinator that is cut off with the first store answers for good, once that store is replaced

Wrong answer. Fixed.

**How it showed.** One rack held the coordinator, the first of two stores and one worker of three. It was cut off, and the operator gave the others an empty first store
and a new coordinator. Clients that still reached the old one read old rows, and a dropped user logged in.

**Cause.** A statement asked only the first store whether its coordinator had been replaced. Since stores can be refilled, a takeover need not pass through that one.

**Fix.** Each check asks the second store too, or half of the workers if that is silent. A successor tells more than half of them before it writes ([quorums](../quorums.md)).
The first fix asked the second store only when most workers were gone, and no successor told the others.

**Cost.** With several stores, each statement makes one more read, beside the first.

**Test.** `tests/test_replaced_coordinator.py::test_one_that_is_cut_off_with_a_first_store_that_is_replaced_answers_nothing`

**Found by** a tester of the core.
