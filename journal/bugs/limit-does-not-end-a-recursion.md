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

The count in a correlated step runs joins and `unnest` too, adds the rows that an offset skips or a window looks ahead, and reads a computed limit.
An uncorrelated recursion that a correlated limit searches is copied for each outer row, so that it can be counted alike. A recursion whose step
drops no row is refused by name wherever none of this ends it.

A constant bound on `row_number() OVER ()` is taken for a limit too.

A correlated limit is repeated in the branches of a `UNION ALL`, with the conditions between them, and lowers the count of a computed limit below it.
`IN` over a correlated recursion stops at its first match, if it reads no more of the outer row than the recursion does and null counts as false.

The count also allows for a computed offset, a lower bound on `row_number()`, and a distance of `lead` or `lag` that reads the outer row.
It cannot tell which rows an offset skips, so it wants as many more that pass the conditions above, and waits in vain if the recursion makes too few of those.

If rows are multiplied above an offset or a window, each row of the recursion counts once.

Under `EXISTS`, `IN`, `LIMIT 1`, `DISTINCT`, `min` and `max`, only the first copy of a row matters. If that holds for every reader of a recursion that looks rows up by a key, and its step takes rows singly,
its `UNION ALL` becomes `UNION`. It then ends once it has gone round the cycle, even where nothing matches, and is still computed once and joined by hashing. `IN`, `ANY` and `ALL` looked for
a null by two counts, and now by `max`, so that this holds for them too.

**What is left.** Some shapes still run until their time limit if the data has a cycle. The count does not pass a subquery that filters a `UNION ALL`, or any other condition on a window's result:
a round does not know the rows before it. An `IN` whose null matters reads all rows to look for one.
`UNION` does not help rows that never repeat, as with a depth, or that hold values which are equal without being the same, such as floats.

`EXISTS`, `IN` and a search by `=` read all of such a recursion if it is uncorrelated. A copy for each outer value was built for those too, and ended all three. But it turns a hash join into a product:
200,000 lookups in a hierarchy of 20,000 rows took 0.02 s without it, and had not ended after 30 s with it. Nothing tells a cycle from a hierarchy beforehand, so it was taken out.

PostgreSQL ends these only by the luck of its plan. It does not end `3 IN (SELECT n FROM walk WHERE n >= m)`, and its manual warns against relying on a limit where a recursion is joined or sorted.

**Cost.** A recursion with several readers that all have limits runs once for each, and one that is searched as above once for each outer value.
Below a correlated limit or `EXISTS`, the joins and subqueries that filter a recursion also run in each round. Plans have a new operator.
A recursion that becomes `UNION` remembers its rows [while they fit in memory](maximum-over-a-long-recursion-takes-quadratic-time.md).

**Test.** `crates/sql/tests/logic/subqueries.slt` and `first_rows.slt`, and for what is left, `tests/known_issues/test_queries.py`

**Found by** the outside review of 5eb2023.

**Weighed later, and not built** (kn45). `EXISTS` could give each outer row a copy of an uncorrelated recursion, as `LIMIT` does. But no plan shows whether a recursion over a table
goes round a cycle, so a finite hierarchy would be walked once for each outer row too. What is needed is one recursion that ends once every outer row has its match.
That [has since been built](exists-does-not-end-a-recursion.md), for `EXISTS` and `IN`.
