# An append carried delete files

Wrong answer. Fixed.

**How it showed.** A transaction inserted rows, updated one and deleted another. Spark's incremental and streaming reads returned both old rows, which had never been committed.

**Cause.** The transaction's own file got a delete file. The snapshot touched no earlier file, so it was an `append`, and those readers apply no deletes to one.

**Fix.** A transaction rewrites its own files, and a commit refuses a delete file for one. Calling the snapshot an `overwrite` would have made those readers skip or refuse its new rows.

**Test.** `tests/test_merge_on_read.py::test_the_files_that_a_version_adds_hold_no_row_that_was_never_committed`

**Found by** a tester who compared the code with Iceberg's specification.
