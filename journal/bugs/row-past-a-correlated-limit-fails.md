# A row past a correlated `LIMIT` fails in the select list

Broken promise. Partly fixed.

**How it showed.** `(SELECT 10 / (3 - n) FROM .. WHERE n >= m LIMIT 1)` failed with "division by zero" on a row that was not the first.

**Cause.** The limit became a numbering above the select list.

**Fix.** The select list is computed after it, as it is for an uncorrelated limit. The same goes for a limit whose count is a subquery or reads the outer row.

A row past any limit can still fail if a condition, a `UNION ALL`, or in a correlated subquery a window or an offset, lies between the expression and the limit.
PostgreSQL takes one row at a time and never reaches it, while we compute a batch. No fix was tried: an error would have to be carried with its row.

**Test.** `crates/sql/tests/logic/first_rows.slt`, and for what is left, `tests/known_issues/test_queries.py`
