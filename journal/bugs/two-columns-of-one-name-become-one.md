# Two columns of one name in a file become one

Wrong answer. Fixed.

**How it showed.** `SELECT *` over such a file lacked a column.

**Cause.** A name that we made up for a CSV field could be one that the header had. Parquet's names were taken to differ.

**Fix.** Made-up names avoid the header's. A Parquet file with two columns or members of one name is refused.

**Test.** `tests/test_file_values.py::test_two_columns_of_one_name_do_not_become_one`

**Found by** the outside review of 5eb2023.
