# A Delta table is read as plain Parquet

Wrong answer. Fixed.

**How it showed.** A table of two live rows gave seven, in place and loaded.

**Cause.** Its log was passed over as a hidden folder.

**Fix.** The files of a table format are refused by its name. [The design](../trusting-other-programs.md).

**Test.** `tests/test_other_writers.py::test_the_files_of_a_table_format_are_refused_by_its_name`

**Found by** trying other engines' bug reports.
