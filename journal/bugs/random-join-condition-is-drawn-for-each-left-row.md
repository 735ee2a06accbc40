# `LEFT JOIN .. ON random() BETWEEN ..` draws once for each left row

Wrong answer. Fixed.

**How it showed.** Each left row met all right rows or none.

**Cause.** A value that is used twice is computed beforehand, and that step was put on the left side.

**Fix.** Such a condition makes the right side lateral, so each pair draws. In a `FULL JOIN` it is refused.

**Test.** `crates/sql/tests/logic/subqueries.slt`

**Found by** the outside review of 5eb2023.
