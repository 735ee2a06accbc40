# A user's endless queries hold up that user's other heavy ones

Hang. Open.

**How it showed.** Once runaway recursions of one task each have all of a user's slots, that user's next heavy query waits until one is
cancelled. Short queries and other users' queries go on.

**Cause.** Among one user's queries, preemption leaves each its oldest attempt.

**Fix.** None has been tried. Taking that attempt is not enough: a user's oldest queries are owed the next free slot, so the runaway
would be back after each task of the newer query.

**Test.** `tests/known_issues/test_scheduling.py::test_a_users_heavy_query_gets_a_slot_beside_their_own_endless_ones`
