# A subquery in the select list fails for a row that `ORDER BY .. LIMIT` drops

Broken promise. Fixed.

**How it showed.** `SELECT id, (SELECT e FROM unnest(s) e) FROM u ORDER BY id LIMIT 2` gave 21000 for the third row (kn55). PostgreSQL computes costly items after it has sorted.

**Cause.** A subquery is a join, and all of a select list's joins came before its sort.

**Fix.** `optimize/late_subqueries.rs` moves the sort and the limit below the correlated subqueries that the order does not read, if one of them is likely to fail.
Besides, [the rule for correlated limits](row-past-a-correlated-limit-fails.md) now takes a computed count too.

**Cost.** The rows within the limit are sorted twice. The subquery runs for fewer rows.

**What is left.** The move is not made in the step of a recursion. `tests/known_issues/test_queries.py` has the other cases of kn55.
They need errors that travel with their rows through every operator.

**Test.** `tests/test_rows_past_limits.py`

**Found by** the outside test of queries at a3f88f76.
