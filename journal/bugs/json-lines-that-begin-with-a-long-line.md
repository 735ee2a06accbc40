# JSON lines that begin with a long line are called malformed

Broken promise. Fixed.

**How it showed.** A file that `COPY TO` had written, whose first line had 1 MB, could not be queried: "a line is not one object".

**Cause.** Columns are inferred from a file's first 512 KiB. If no line ended there, the piece of a line was parsed.

**Fix.** In that case 4 MiB are read. A file whose first line is longer needs `columns`, which used to fail in the same way.

**Test.** `tests/test_wide_and_uneven.py::test_json_lines_that_begin_with_a_long_line_can_be_read`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
