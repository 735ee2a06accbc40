# A calculation makes a far year of an infinite date

Lost data. Fixed.

**How it showed.** With an `infinity` from a file or an ingestion, `at::date`, `at - interval '1 day'`, `day - 1`, `date_bin` and a change to a fixed zone gave a date hundreds of thousands of years away.
A `timestamp(0)` column stored one. `day - day` and `at - at` were zero, and `isfinite` was true.

**Cause.** [Only the writers of text](infinite-date-is-shown-as-a-far-year.md) knew the numbers that stand for infinity.

**Fix.** Casts, zones, rounding, `date_bin` and adding days or an interval keep an infinity, and `isfinite` looks at its argument. The difference of two dates or timestamps is an error if one is infinite, as in PostgreSQL 15.
So is a field of one, since a `numeric` cannot be infinite.
At first `isfinite` then refused a `time`, which `tests/expressions.txt` now covers.

The first fix refused to add days too, because dates were cast to integers for that. One infinite row then failed `at::date - 30 > current_date`. Days are now added to the date itself.

**Test.** `tests/test_stored_values.py::test_an_infinity_from_another_system_never_becomes_a_far_year`

**Found by** a developer, reading the code.
