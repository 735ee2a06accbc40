# Files that spell a name in different cases give two columns, each half null

Wrong answer. Fixed.

**How it showed.** With `amount` in one file and `Amount` in another, `sum(amount)` left the second out, but only if that file was in the
sample.

**Cause.** The reader looks for a name in any case, unless two columns differ in nothing else. The sample was merged by exact names, and so
made two such columns.

**Fix.** The samples of CSV and Parquet are merged without regard to case, unless a file has both spellings. Keys of JSON stay apart, since
feeds do use `p` and `P` for different things.

**Test.** `tests/test_file_values.py::test_files_that_spell_a_name_in_different_cases_give_one_column`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
