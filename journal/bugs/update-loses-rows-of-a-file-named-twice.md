# `UPDATE` and `DELETE` lose rows of a file that the table names twice

Lost data. Fixed.

**How it showed.** When half of the file's rows changed, the other half was dropped.

**Cause.** A row is known by its file and position, so each was counted twice, and the file was taken for emptied.

**Fix.** Such a change is refused by name. `OPTIMIZE` or a rewrite of the table keeps both copies, and makes it changeable again.

**Test.** `tests/test_iceberg_metadata.py::test_an_update_loses_no_row_of_a_file_that_the_table_names_twice`

**Found by** the outside review of 5eb2023.
