# `to_number` pads its result to the places of the format

Wrong answer. Fixed.

**How it showed.** `to_number('12.50', '999D999')` was 12.500 (va4).

**Cause.** It gave a decimal, which has one scale for all rows.

**Fix.** It gives a `numeric` with a scale for each value. A table or Flight still gets the format's.

**Test.** `tests/test_postgresql_17.py`

**Found by** the outside test of values at a3f88f76.
