# `system.table_versions` counts the deletes of a file that is gone

Wrong answer. Fixed.

**How it showed.** SQL deleted 20 of 100 rows, and PyIceberg one more. `total_rows` was 59 (tb10).

**Cause.** It subtracted the summary's `total-position-deletes`, which still counts a delete file whose data file another tool has rewritten. Equality deletes were ignored.

**Fix.** A summary is believed only if it has no delete files, or says that all are our own. Otherwise the rows are counted from the manifests, and are null if only a scan could tell.

**Cost.** The history reads the manifests of such versions.

**Test.** `tests/test_versions_beside_other_tools.py::test_the_history_counts_the_rows_of_a_file_that_another_tool_rewrote`

**Found by** the outside test of tables at a3f88f76.
