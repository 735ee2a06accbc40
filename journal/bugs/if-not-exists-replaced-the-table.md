# `CREATE OR REPLACE TABLE IF NOT EXISTS` replaced the table

Lost data. Fixed.

**How it showed.** The table and all its versions were gone, although the statement said to leave one that exists.

**Cause.** The parser took both clauses, and the table was dropped before anything asked whether it existed.

**Fix.** The two together are refused, for views and connections too.

**Test.** `tests/test_changes.py::test_a_change_that_fails_changes_nothing`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
