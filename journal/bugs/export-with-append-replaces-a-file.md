# An export with `APPEND` replaces the file that it was to add to

Lost data. Fixed.

**How it showed.** `COPY ... TO 'a.csv' (APPEND)` succeeded, and the file's earlier rows were gone. Other exports succeeded and could not be
read back: with the quote as delimiter, with no quote, with a delimiter in the text for null, and with folders named after structs.

**Cause.** Each option was checked by itself, and `APPEND` was looked at only for folders.

**Fix.** These are refused before anything is written. PostgreSQL refuses those dialects too.

**Test.** `tests/test_file_values.py::test_an_export_that_would_lose_rows_or_could_not_be_read_back_is_refused`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
