# Piped JSON that begins with four blanks is loaded as CSV

Lost data. Fixed.

**How it showed.** `crossdock load t -` made one column of text, named after the first object, and gave no warning. An array after four blanks was refused.

**Cause.** The format was guessed from whatever the reader had buffered, which was only the four bytes that had been read to look for compression.

**Fix.** The first megabyte is read, and its first character after a byte order mark and blanks decides both the format and whether JSON is an array.

**Test.** `tests/test_loading_text.py::test_the_format_of_a_pipe_goes_by_its_first_character_after_any_blanks`.

**Found by** a tester of the operator's tools.
