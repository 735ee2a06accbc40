# A CSV export is read back without some rows or leading spaces

Wrong answer (fi1, fi2). Fixed for exports.

**How it showed.** One column of `red`, `blue`, `S|M|L` and `38|40|42` came back as one row of three numbers. Texts that all began
with a space lost it.

**Cause.** The writer quoted only its own delimiter, but the reader tries four, with and without spaces after them.

**Fix.** The writer quotes whatever the reader may take for syntax. [The reader](csv-with-two-readings.md) was mended later.

**Cost.** Two more bytes for each such value. A program that splits lines without heeding quotes sees more of them.

**Test.** `test_an_export_of_one_column_whose_values_hold_other_delimiters_is_read_back_whole` and
`test_an_export_keeps_leading_spaces` in `tests/test_file_values.py`

**Found by** the outside test of files at a3f88f76.
