# `REPEATABLE READ` cannot read a local folder after its own export of no rows

Broken promise. Fixed.

**How it showed.** The query said that the folder had changed since the transaction began, though nobody else had touched it.

**Cause.** A change to a folder is excused if the folder holds a file of the transaction's own. An empty export changes it, but had no such file.

**Fix.** `_SUCCESS` counts as one.

**Test.** `tests/test_file_values.py::test_repeatable_read_reads_a_folder_after_its_own_export_of_no_rows`

**Found by** a tester of an earlier fix.
