# A long `LIKE` pattern tells what a view hides

Security hole. Fixed.

**How it showed.** Through a view, `CASE WHEN note > 'f' THEN note LIKE '___...' END` with 300,000 underscores failed only if a hidden
row met the condition. A search by halves spells out any hidden value.

**Cause.** `LIKE` with a constant pattern counted as unable to fail, and so passed the view's barrier. A long pattern becomes a regular
expression that is too complex.

**Fix.** That holds only for patterns of up to 1,000 bytes.

**Test.** `tests/clients/test_rights.py::test_a_pattern_that_is_too_complex_meets_no_hidden_row`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
