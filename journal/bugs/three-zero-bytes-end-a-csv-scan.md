# A line of three zero bytes ends the scan of a CSV file

Wrong answer. Fixed.

**How it showed.** The rows after it were missing, with no error.

**Cause.** That line was the marker which we put after each split, to find an open quote.

**Fix.** Our own reader of records knows whether it ends inside quotes, so there is no marker.

**Test.** `tests/test_file_values.py::test_a_line_of_three_zero_bytes_does_not_end_a_csv_file`

**Found by** the outside review of 5eb2023.
