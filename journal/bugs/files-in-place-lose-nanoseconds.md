# Files that are read in place lose their nanoseconds

Wrong answer. Fixed.

**How it showed.** Two different times in a Parquet file read as one, though a value in place is never to be rounded.

**Cause.** Our timestamps have microseconds, and the decoder dropped the rest.

**Fix.** Such a value is an error, unless the query declares the column's type.
The 96-bit timestamps of Hive and Impala are checked in their pages, since the library drops the nanoseconds itself.

**Cost.** Such files need `columns`.

**Test.** `tests/test_file_values.py::test_nanoseconds_are_dropped_only_from_a_column_whose_type_is_declared`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
