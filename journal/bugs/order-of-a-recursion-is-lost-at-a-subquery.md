# The order of a recursion or a `UNION ALL` is lost at a subquery

Wrong answer. Fixed.

**How it showed.** `SELECT n, (SELECT name FROM items WHERE id = n) FROM steps` did not give the rounds of a recursion in turn, nor the
branches of a `UNION ALL`. SQL promises no order there, but PostgreSQL keeps it, and a `string_agg` shows the difference. A branch's own
`ORDER BY` was dropped too, and a correlated `.. UNION ALL SELECT 'default' LIMIT 1` could pick the default.

**Cause.** The subquery is a join, and only an order that the plan states is restored after one.

**Fix.** Both state their order. A recursion numbers its rows, and a union sorts by its branch and then by that branch's keys.
The sort is dropped where rows arrive so anyway. It is not stated for an uncorrelated union with a large unsorted branch, which PostgreSQL
too reads side by side with the others: with its default settings, PostgreSQL 15 mixed the rows of two scans of 600,000 rows in an `array_agg`.
Our documents have never promised that order.

**Cost.** A sort after such a subquery, and in each round if the step has one. A `string_agg` over a union holds the keys of all its
branches, and so needs more memory. The plan of a task has a new field, so all nodes must be upgraded together.

**Test.** `crates/sql/tests/logic/first_rows.slt`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
