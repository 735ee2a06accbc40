# A loaded JSON key fills another column that differs only in case

Wrong answer. Fixed.

**How it showed.** In a file without `"p"`, the values of `"P"` went into both columns.

**Cause.** A field was matched in any case even if it had a column of its own.

**Fix.** It no longer is.

**Test.** `tests/test_loading_values.py::test_a_loaded_key_does_not_fill_the_column_of_another_that_differs_in_case`

**Found by** the outside review of 5eb2023.
