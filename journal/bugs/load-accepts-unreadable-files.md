# A load accepts files that no query can read

Broken promise. Fixed.

**How it showed.** Wide decimals, far milliseconds and Spark's old timestamps loaded, and every query of the column then
failed. More than 38 places were rounded.

**Cause.** The load decoded a file without converting it.

**Fix.** It converts every value as a query would. A decimal of more than 38 places is refused, in place too.

**Test.** `tests/test_loading_values.py::test_a_file_that_was_loaded_can_be_read`,
`tests/test_loading_values.py::test_a_decimal_of_more_than_38_places_is_never_rounded`

**Found by** the outside review of 5eb2023.
