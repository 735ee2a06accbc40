# A row past a correlated `LIMIT` fails in the select list

Broken promise. Fixed.

**How it showed.** `(SELECT 10 / (3 - n) FROM .. WHERE n >= m LIMIT 1)` failed with "division by zero" on a row that was not the first.

**Cause.** The limit became a numbering above the select list.

**Fix.** The select list is computed after it, as it is for an uncorrelated limit. The same goes for a limit whose count is a subquery or reads the outer row.

**Test.** `crates/sql/tests/logic/first_rows.slt`
