# Ten rows of a very wide file cannot be read on a small worker

Broken promise. Fixed.

**How it showed.** `SELECT * ... LIMIT 10` of 400 columns of doubles, as pyarrow writes them, got 53200 on a worker of 512 MiB.

**Cause.** A scan holds the dictionary and a page of every column at once, and each dictionary has 1 MiB.

**Fix.** A scan that runs out of memory with nearly all of its worker's goes on with one decoder open at a time. Each decodes a
run of rows, and is closed again (`decode/reopening.rs`). With a smaller share the task is tried again with more, as before, since
that is much faster.

**Cost.** Only in that last resort: each column's dictionary is read again for every run.

**Test.** `tests/test_wide_and_uneven.py::test_a_file_whose_dictionaries_do_not_all_fit_can_be_read`.

**Found by** the outside review of 5eb2023.
