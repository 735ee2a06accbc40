# A column of `timestamp(0)[]` does not round

Wrong answer. Fixed.

**How it showed.** It kept `10:00:00.6`, where a `timestamp(0)` column and a cast to `timestamp(0)[]` give `10:00:01`.

**Cause.** The digits were read only from the outermost name of a column's type.

**Fix.** They are read from the elements' type, and applied to the elements. Columns that exist already have no record of them, and keep every digit.

**Test.** `tests/test_stored_values.py::test_an_array_column_rounds_to_its_digits_of_a_second`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
