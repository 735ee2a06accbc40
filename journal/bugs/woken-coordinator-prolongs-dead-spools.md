# After a replaced coordinator has woken, the next failover keeps dead queries' spools for another 45 s

Broken promise. Fixed.

**How it showed.** In the first run of `promises handover` with two failovers in a row, a query's spool lay on both stores for 85 s after its client had been told that it failed.

**Cause.** A successor records in the store when it first found each query, so that further failovers do not extend the 45 s. A coordinator with no such
queries deletes that record. One that woke after it had been replaced had none, and so deleted its successor's.

**Fix.** The record's name has its writer's epoch, and nobody deletes a later epoch's. That was already the rule for checkpoints and the spool.
Confirming the epoch before the deletion would have left a gap, since a pause can come between the two.

**Cost.** One more listing at a takeover that finds unfinished queries.

**Test.** `tests/test_replaced_coordinator.py::test_its_sweep_spares_the_successors_record_of_how_long_queries_have_been_kept`

**Found by** the project's check of the promises.
