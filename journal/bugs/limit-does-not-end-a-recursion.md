# A `LIMIT` does not end an endless recursion that is correlated or numbered

Hang. Partly fixed.

**How it showed.** Such queries ran until their time limit. PostgreSQL answers at once.

**Cause.** A correlated limit is applied after the recursion, a window answered no row before its partition ended, and a subquery above
the recursion waited for all of it.

**Fix.** The step of a correlated recursion counts the rows found for each outer value, and stops at the limit. Refusing that form
would have broken the many such queries that do end. A window that looks a known way ahead answers as rows arrive. Subqueries are
[run in blocks](limit-does-not-end-a-filtered-series.md). A recursion that plainly has no end is copied for each of its readers.

Still endless, and not attempted: a limit whose count is a subquery; a correlated limit with a window or a filtering subquery between it
and the recursion; and a recursion that joins or filters and has two readers, since it is computed in full before either reads it.

**Test.** `crates/sql/tests/logic/subqueries.slt` and `first_rows.slt`, and for what is left, `tests/known_issues/test_queries.py`
