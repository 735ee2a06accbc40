# Beside endless queries, a query that needs a lost store waits for over ten minutes

Hang. Partly fixed.

**How it showed.** In three of 100,000 seeds of the simulation that spares nobody.

**Cause.** A task's failures count as one outage only if they are less than a minute apart. Where endless queries fill every slot, each retry
may wait longer than that for its turn, so no outage ever seems long.

**Fix.** Spooled data on the lost store is now computed again at the second outage, if the client has no rows. A query that cannot do
without the store still gets its 58030 only at the ninth outage. Counting the wait for a slot as part of the outage would fail a
long query at its second short one, which was a bug of its own.

**Test.** The simulation's `what_a_lost_store_held_is_computed_again_though_its_readers_seldom_get_a_slot`, and
`tests/known_issues/test_scheduling.py::test_a_query_that_needs_a_lost_store_fails_in_time_beside_endless_ones`.
