# Ten rows of a very wide file cannot be read on a small worker

Broken promise. Open.

**How it showed.** `SELECT * ... LIMIT 10` of 400 columns of doubles, as pyarrow writes them, gets 53200 on a worker of 512 MiB.

**Cause.** A scan holds the dictionary and a page of every column at once, and each dictionary has 1 MiB.

**Fix.** None yet. The scan would have to read a row group in slices of rows, a few columns at a time.

**Test.** `tests/known_issues/test_memory.py::test_ten_rows_of_a_wide_file_can_be_read`.
