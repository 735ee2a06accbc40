# A query waits out the ever longer turns of endless ones

Hang. Open.

**How it showed.** In about one of 200,000 seeds of the simulation that spares nobody. One of two workers hangs or fails, and endless queries fill the other.
The finite query loses its slot a few times, or needs all of the well worker for several tasks, and each time waits about twice as long to get it.

**Cause.** A user's oldest attempt is safe for twice as long as its task has run before. That is what lets a long finite task end, and the scheduler cannot
tell such a task from an endless one.

**Fix.** None. If a query that has waited could take a protected slot, a stream of such queries could keep a long finite task from ever ending.

**Test.** `tests/known_issues/test_scheduling.py::test_a_query_ends_in_time_though_endless_ones_have_had_long_turns`
