# A subquery's select list is computed for rows that no outer row matches

Broken promise. Fixed.

**How it showed.** `(SELECT value::integer FROM settings WHERE key = a.key)` failed on another key's value.

**Cause.** The condition was moved above the cast.

**Fix.** No condition is moved above an expression that can fail, be it in a select list, an aggregate or `unnest`. The subquery's
table is first joined to the outer values.

**Cost.** One more join and grouping for such a subquery.

**Test.** `crates/sql/tests/logic/subqueries.slt`

**Found by** the outside review of 5eb2023.
