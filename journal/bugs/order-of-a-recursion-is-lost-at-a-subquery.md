# The order of a recursion or a `UNION ALL` is lost at a subquery

Wrong answer. Open.

**How it showed.** `SELECT n, (SELECT name FROM items WHERE id = n) FROM steps` does not give the rounds of a recursion in turn, nor the
branches of a `UNION ALL`. SQL promises no order there, but PostgreSQL keeps it, and a `string_agg` shows the difference.

**Cause.** The subquery is a join, and only an order that the plan states is restored after one.

**Fix.** None was tried. Stating this order would put a sort above every such join, and a `LIMIT` could then no longer end an endless
recursion that is filtered by a subquery. Give the recursion a depth, and sort by it.

**Test.** `tests/known_issues/test_queries.py::test_a_subquery_keeps_the_order_of_a_recursion`
