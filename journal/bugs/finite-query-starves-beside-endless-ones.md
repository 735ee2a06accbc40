# On one or two workers, a finite query can starve beside queries that never end

Hang. Open.

**How it showed.** Two seeds in a million of the simulation with partial faults ended with a finite query unfinished after ten
minutes. In one, two workers ran four endless queries. In the other, the only worker that was well ran one, and the finite query
needed 1.5 GiB.

**Cause.** Not yet known. It may be that of [a user's own endless queries](endless-queries-hold-up-their-own-user.md).

**Fix.** None has been tried.

**Test.** `tests/known_issues/test_scheduling.py::test_every_finite_query_of_the_simulation_ends`
