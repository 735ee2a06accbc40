# Beside endless queries, a query that needs a lost store waits for over ten minutes

Hang. Fixed.

**How it showed.** In three of 100,000 seeds of the simulation that spares nobody.

**Cause.** A task's failures count as one outage only if they are less than a minute apart. Where endless queries fill every slot, each retry
may wait longer than that for its turn, so no outage ever seems long. And the failure of an attempt that was just being preempted did not count at all.

**Fix.** Workers probe the stores, so the scheduler now asks what they know. If a store has been down for everyone since a task's last failure, the
next belongs to the same outage, and ends the query once that has lasted two minutes. A preempted attempt's failure counts too. Spooled data on the
lost store is computed again at the second outage, if the client has no rows. Simply counting the wait for a slot as part of the outage would fail a
long query at its second short one, which was a bug of its own.

**Test.** The script `one_outage_with_tries_far_apart`, and the simulation's `a_query_that_needs_a_lost_store_fails_in_time_beside_endless_ones`
and `what_a_lost_store_held_is_computed_again_though_its_readers_seldom_get_a_slot`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
