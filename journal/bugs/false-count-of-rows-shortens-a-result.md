# A false count of rows in a manifest shortens a result

Wrong answer. Fixed.

**How it showed.** `ORDER BY id LIMIT 3` gave two rows, when a file of two was said to have three.

**Cause.** Only the number of files was compared with the manifest list.

**Fix.** Rows are compared with the list too, and with each data file, position delete file and deletion vector that is read. [The design](../trusting-other-programs.md).

**Test.** `tests/test_other_writers.py::test_a_manifest_that_miscounts_a_files_rows_is_an_error`

**Found by** a tester of damaged files.
