# CSV of another dialect is read as other values, and rows vanish

Wrong answer. Fixed.

**How it showed.** Spark's `"say \"hi\" now"` was read and loaded as `say \hi\" now"`. In a file of tabs that has no quoting, two stray quotes joined three rows into one.

**Cause.** Text after a closing quote was added to the field, as PostgreSQL's `COPY` does. No writer of our dialect puts any there, so it shows that the file has another.

**Fix.** Anything there but blanks is an error that names the line, and the options `escape` and `quote`. `COPY FROM` stays as in PostgreSQL.

**Cost.** `crossdock load` has neither option, so such a file must be read with `read_csv`.

**Test.** `tests/test_file_values.py::test_text_after_a_closing_quote_is_not_read_as_another_value`

**Found by** a tester of the clients.
