# A correlated `IN` fails on rows that no outer row matches

Broken promise. Fixed.

**How it showed.** `5 IN (SELECT value::integer FROM settings WHERE key = a.key)` failed on another key's value.

**Cause.** The select list became a key of the join, and so was computed for all rows before it.

**Fix.** If it divides or casts text, the values are compared in an aggregate over the matching rows.

**Cost.** Such a subquery joins on its correlation alone, so each outer value meets every row that has its key.

**Test.** `crates/sql/tests/logic/subqueries.slt`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
