# A file with tens of thousands of columns stalls the coordinator

Hang. Fixed.

**How it showed.** A CSV header of 95,000 names kept an I/O thread busy for 12 s, despite a timeout of 1 s.

**Cause.** Columns are matched by name in quadratic time, and nothing limited their number.

**Fix.** Files of any format with more than 10,000 columns, or members of one struct, are refused first with 54001. A CSV header may have 1,664.

**Test.** `tests/test_coordinator_memory.py::test_a_file_with_tens_of_thousands_of_columns_is_refused_at_once`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
