# A `LIMIT` does not end an endless recursion that is correlated or numbered

Hang. Partly fixed.

**How it showed.** Such queries ran until their time limit. PostgreSQL answers at once.

**Cause.** A correlated limit is applied after the recursion, and a window answered no row before its partition ended.

**Fix.** The step of a correlated recursion counts the rows found for each outer value, and stops at the limit. Refusing that form
would have broken the many such queries that do end. A window that looks only backwards answers as rows arrive. One that looks
ahead, or collects text or arrays, still waits for its partition. A correlated subquery in the select list above
the recursion also waits for all of it.

**Test.** `crates/sql/tests/logic/subqueries.slt`, and for what is left, `tests/known_issues/test_queries.py`
