# Text is read as another time

Lost data. Fixed.

**How it showed.** `+0010` was ten hours, a stray number was a zone, `Decoy 5 2024` a date and `2024-01-31` an interval.
`date - '3'` took off three seconds.

**Cause.** The parser went by values and prefixes, where PostgreSQL goes by the number of digits and by whole words. An
interval could give a unit twice.

**Fix.** Each follows PostgreSQL's rule, and so does the rounding of half a microsecond.

**Test.** `tests/expressions.txt`

**Found by** the outside review of 5eb2023.
