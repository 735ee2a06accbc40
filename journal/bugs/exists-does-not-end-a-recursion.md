# `EXISTS` and `IN` do not end a recursion that counts its depth round a cycle

Hang. Partly fixed.

**How it showed.** `EXISTS (SELECT FROM walk WHERE n >= m)` ran until its time limit, though the second row of `walk` matched (kn45).

**Cause.** The subquery is a join, which read all of the recursion. [A copy for each outer row](limit-does-not-end-a-recursion.md) had been too slow.

**Fix.** `optimize/recursion_searches.rs` runs the recursion once, and joins growing blocks of its rows with the distinct outer values. It stops when as many values have matched as there are.

**Cost.** The outer rows are computed once more for each block, and once to count them. One task does that, so it is done only for up to 1,000 rows. A large table would otherwise lose its parallel join with every finite hierarchy.

**Weighed.** For `LIMIT 1` by a key, a first run could find how many rows are needed, and a second be cut there. But two runs may order a round differently, and a match could then be missed.

**What is left.** More outer rows, a recursion with several readers, `LIMIT` by a key, and a condition on a window's result. A value without a match never ends an endless recursion, in PostgreSQL either.

**Test.** `tests/test_searched_recursions.py`, and for what is left, `tests/known_issues/test_queries.py`

**Found by** the outside review of a3f88f76.
