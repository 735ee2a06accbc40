# A load cuts a `.tsv` file at commas, and an empty first line hides the delimiter

Wrong answer. Fixed.

**How it showed.** A loaded `.tsv` file whose header had more commas than tabs was cut at the commas. A file with semicolons gave one column
if it began with an empty line, had a line break in its first name, or came after an empty compressed file.

**Cause.** The guess went by the first file's text before its first line feed, which need not be a header. Loads had a copy of it that
ignored the file's name.

**Fix.** One function guesses from the first record that there is. A quote opens only at the start of a field, or `size"` would draw
later lines into the guess. A `.tsv` file whose first record has tabs is cut at them.

**Test.** `tests/test_file_values.py::test_the_delimiter_is_that_of_the_first_record` and its neighbours,
`tests/test_loading_text.py::test_a_tsv_file_is_cut_at_tabs_though_its_header_has_more_commas`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
