# A folder `k=007` gives 7 if another file holds `k` as numbers

Wrong answer (fi7). Fixed.

**How it showed.** `k=007/a.csv` lacked the column and `k=8/a.csv` held it. The first row had 7.

**Cause.** The type came from the files alone, and the folders' names were cast to it.

**Fix.** If the names alone would be text, reading the column from a file that lacks it is an error. The scan checks that, so it holds beyond
the sample. One type for names and files together was rejected: it would make text of `month=01`, whose files all hold the number.

**Cost.** Such a folder needs `columns`.

**Test.** `tests/test_file_values.py::test_a_folders_code_is_not_made_a_number_because_another_file_holds_one`

**Found by** the outside test of files at a3f88f76.
