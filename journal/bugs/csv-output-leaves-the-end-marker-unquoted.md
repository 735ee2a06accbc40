# The shell's CSV leaves a lone `\.` unquoted

Lost data. Fixed.

**How it showed.** `COPY FROM` took that line for the end, and dropped the rows after it.

**Cause.** The shell did not know that rule of PostgreSQL's.

**Fix.** It quotes the value, as `COPY TO` does.

**Test.** `tests/test_shell.py::test_csv_output_quotes_what_would_end_a_copy`

**Found by** the outside review of 5eb2023.
