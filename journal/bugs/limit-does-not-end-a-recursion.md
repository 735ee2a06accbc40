# A `LIMIT` does not end an endless recursion that is correlated or numbered

Hang. Partly fixed.

**How it showed.** Such queries ran until their time limit. PostgreSQL answers at once.

**Cause.** A correlated limit is applied after the recursion, a window answered no row before its partition ended, and a subquery above
the recursion waited for all of it.

**Fix.** The step of a correlated recursion counts the rows found for each outer value, and stops at the limit. Refusing that form
would have broken the many such queries that do end. A window that looks a known way ahead answers as rows arrive. Subqueries are
[run in blocks](limit-does-not-end-a-filtered-series.md). A recursion that plainly has no end is copied for each of its readers.

So is any other whose readers all have uncorrelated limits, if it has an order and its ties can be settled. The count in a correlated step also runs the
subqueries that filter the rows. A count that is itself a subquery was a join with numbered rows, and is now an operator, `LimitBy`.

Still endless, all in correlated subqueries: a limit with a window or a join between it and the recursion; a limit whose count is computed;
and a recursion that filters or joins but is not itself correlated. The last could be run for each outer row, but every finite
recursion that an `EXISTS` searches would then be too. The other two were not attempted.

**Cost.** A recursion with several readers that all have limits runs once for each. Below a correlated limit, a subquery that filters a
recursion also runs in each round. Plans have a new operator.

**Test.** `crates/sql/tests/logic/subqueries.slt` and `first_rows.slt`, and for what is left, `tests/known_issues/test_queries.py`
