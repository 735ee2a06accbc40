# An array's elements and a sorted subquery's rows lose their order

Wrong answer. Fixed.

**How it showed.** `ARRAY(SELECT (SELECT name .. WHERE id = e) FROM unnest(ids) e)` gave the names in another order than the ids.
A sorted subquery lost its order at `count(*) OVER ()`, `row_number() OVER ()` or `unnest`, and in a `LATERAL` subquery with both
windows.

**Cause.** Only `ORDER BY` stated an order. Functions in `FROM`, `VALUES`, windows and `unnest` kept theirs by luck, until a
rewrite added a join or a sort.

**Fix.** Each of them now puts a `Sort` on top, by an ordinal or a row number, so every rewrite sees the order. Calls that go by
position take the order of their input. `optimize/sorts.rs` removes the sorts whose rows arrive in order anyway. Rows are sorted
before the set-returning functions of a select list multiply them.

**Cost.** A sort after a subquery or a whole-table window over a series, an array or `VALUES`, where the order can be seen.
`SELECT unnest(..) .. ORDER BY .. LIMIT` sorts all its input.
Where a subquery or a `LEFT JOIN` stands between the elements of a table's arrays and something that can see their order, one task
numbers the table's rows.

**Test.** `crates/sql/tests/logic/order.slt`, and
`tests/test_one_meaning.py::test_elements_keep_their_order_through_subqueries_and_windows`

**Found by** the outside review of 5eb2023.
