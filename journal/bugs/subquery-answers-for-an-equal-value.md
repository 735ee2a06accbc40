# A correlated subquery gives the answer for another, equal value

Wrong answer. Fixed.

**How it showed.** A subquery that read an outer array of intervals took a month for 30 days. One that read as text a struct
holding `jsonb` 1.0 or 1, or 0 or -0, gave the other's text. Two subqueries over an outer array, joined to each other, mixed up
equal arrays.

**Cause.** A subquery runs once for each distinct outer value. Equal values were kept apart by their text, but only for plain
intervals and floats, and the digest of an array was lost in nested joins.

**Fix.** Wherever the subquery could tell variants apart, it also reads the value's exact form, which so becomes a key in every
join. If the outer value is a group's, the outer rows are computed once, since two runs might keep different variants.

**Test.** `crates/sql/tests/logic/variants.slt`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
