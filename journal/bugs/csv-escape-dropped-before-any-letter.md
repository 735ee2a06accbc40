# With `escape`, `read_csv` drops the escape before any letter

Wrong answer. Fixed.

**How it showed.** `"C:\data\new"` became `C:datanew`.

**Cause.** That is what the `csv` crate does.

**Fix.** Our own reader takes it for an escape only before a quote or itself, as PostgreSQL does.

**Test.** `tests/test_file_values.py::test_an_escape_before_an_ordinary_letter_is_kept`

**Found by** the outside review of 5eb2023.
