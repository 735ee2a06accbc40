# `pg_cancel_backend` says true and stops nothing

Broken promise. Fixed.

**How it showed.** That happened during a `FETCH` from a cursor that was not the session's latest query, and while a statement was parsed.
`pg_stat_activity` called the fetching session idle.

**Cause.** It reached only a statement that was executing, and the latest query.

**Fix.** It also reaches the connection, which abandons the request as it does for a cancel request. A session is active while it answers
one.

**Test.** `tests/test_cancel.py::test_pg_cancel_backend_stops_a_fetch_from_a_cursor_that_is_not_the_latest_query`

**Found by** the outside review of 5eb2023.
