# CSV confuses null with text

Wrong answer. Fixed.

**How it showed.** An export of one column wrote null as `""`, like the empty string. `read_csv` took a quoted `"NA"` for
null.

**Cause.** The `csv` crate does not say whether a field had quotes, and passes over empty lines.

**Fix.** Null is written without quotes, and in a column of text a quoted field is never null, as in PostgreSQL.

**Test.** `tests/test_file_values.py::test_a_csv_export_of_one_column_keeps_null_apart_from_an_empty_string`,
`tests/test_file_values.py::test_a_csv_export_is_read_back_with_the_same_word_for_null`

**Found by** the outside review of 5eb2023.
