# A `LIMIT` does not end an endless recursion that is correlated or numbered

Hang. Partly fixed.

**How it showed.** Such queries ran until their time limit. PostgreSQL answers at once.

**Cause.** A correlated limit is applied after the recursion, a window answered no row before its partition ended, and a subquery above
the recursion waited for all of it.

**Fix.** The step of a correlated recursion counts the rows found for each outer value, and stops at the limit. Refusing that form
would have broken the many such queries that do end. A window that looks a known way ahead answers as rows arrive. Subqueries are
[run in blocks](limit-does-not-end-a-filtered-series.md).

Still endless, and not attempted: a recursion with two readers, or with one inside a correlated subquery, since it is computed in full
before it is read; a limit whose count is a subquery; and a correlated recursion with a window or a filtering subquery below its limit.

**Test.** `crates/sql/tests/logic/subqueries.slt` and `first_rows.slt`, and for what is left, `tests/known_issues/test_queries.py`
