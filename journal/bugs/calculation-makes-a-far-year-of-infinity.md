# A calculation makes a far year of an infinite date

Lost data. Fixed.

**How it showed.** With an `infinity` from a file or an ingestion, `at::date`, `at - interval '1 day'`, `day - 1`, `date_bin` and a change to a fixed zone gave a date hundreds of thousands of years away.
A `timestamp(0)` column stored one. `day - day` and `at - at` were zero, and `isfinite` was true.

**Cause.** [Only the writers of text](infinite-date-is-shown-as-a-far-year.md) knew the numbers that stand for infinity.

**Fix.** Casts, zones, rounding, `date_bin` and adding an interval keep an infinity, and `isfinite` looks at its argument. To subtract one, or to add a number of days to one, is an error.
At first `isfinite` then refused a `time`, which `tests/expressions.txt` now covers.

**Test.** `tests/test_stored_values.py::test_an_infinity_from_another_system_never_becomes_a_far_year`

**Found by** a developer, reading the code.
