# A `LIMIT` does not end a long series that a subquery filters

Hang. Open.

**How it showed.** `SELECT g FROM generate_series(1, 10000000000) g WHERE g NOT IN (SELECT ..) LIMIT 3` reads the whole series.

**Cause.** The series' order is restored by a sort after the subquery's join. Before that sort was added, the query ended at once, but
its order held only by luck.

**Fix.** None was tried. The planner would have to promise that a join keeps the order of its probe side.

**Test.** `tests/known_issues/test_queries.py::test_a_limit_ends_a_long_query_above_a_subquery`
