# The delimiter is guessed without the `quote` and `escape` that were given

Wrong answer. Fixed.

**How it showed.** With `quote => ''''`, the line `'x;y;z',n` was taken for one whose delimiter is a semicolon, and each row came back as one text.

**Cause.** The guess passed over what lies between double quotes, whatever the options said.

**Fix.** It goes by the options.

**Test.** `tests/test_file_values.py::test_the_delimiter_is_guessed_with_the_quote_and_the_escape_that_were_given`.

**Found by** a developer, reading the code.
