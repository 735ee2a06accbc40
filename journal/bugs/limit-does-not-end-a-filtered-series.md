# A `LIMIT` does not end a long series that a subquery filters

Hang. Fixed.

**How it showed.** `SELECT g FROM generate_series(1, 10000000000) g WHERE g NOT IN (SELECT ..) LIMIT 3` read the whole series.

**Cause.** The series' order is restored by a sort after the subquery's join. Before that sort was added, the query ended at once, but
its order held only by luck.

**Fix.** Below a limit, the joins and the sort are run for one block of rows after another, each four times as large as the last
(`optimize/long_inputs.rs`). If no row can be dropped on the way, the limit is repeated below the joins instead. A join that keeps its order
would not have been enough, since a correlated subquery may first collect the values of all outer rows.

At first, all that was joined to the blocks was computed beforehand. Conditions had not yet moved into it, so `FROM r, a CROSS JOIN b WHERE a.id = b.id`
made the whole product and never ended. Now only the parts that could differ between two runs are.

**Cost.** One task runs the blocks, and reads again for each the tables that are joined to them. So a limit that needs most of a series of
millions of rows, or that joins a recursion to a large table and a subquery, is slower than it was. Plans have a new operator.

**Test.** `tests/test_long_inputs.py`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
