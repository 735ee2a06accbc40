# The null rows of a CSV file of one column are dropped

Lost data. Fixed.

**How it showed.** PostgreSQL and DuckDB write such a row as an empty line. A load or a query gave 3 rows of 5.

**Cause.** The `csv` crate passes over empty lines.

**Fix.** Loads and queries share a reader of our own, `text/records.rs`. In a file of one column an empty line is a row.

**Test.** `tests/test_loading_values.py::test_a_null_in_a_csv_file_of_one_column_is_a_row`

**Found by** the outside review of 5eb2023.
