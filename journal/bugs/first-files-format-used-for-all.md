# The delimiter and the format of the first file are used for all

Wrong answer. Fixed.

**How it showed.** A file with semicolons or JSON beside one with commas gave rows of nulls. A `.tsv` file was cut at commas.

**Cause.** A header that matched no column was taken for a file that lacks them all.

**Fix.** Such a header is an error, and so are names that show different formats. `.tsv` means tabs.

**Test.** `tests/test_file_values.py::test_a_file_that_is_not_laid_out_as_the_first_is_read_rightly_or_refused`,
`tests/test_file_values.py::test_a_tsv_file_is_cut_at_its_tabs`

**Found by** the outside review of 5eb2023.
