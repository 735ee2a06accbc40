# An open `UPDATE` brings back rows that a published branch deleted

Lost data. Fixed.

**How it showed.** A delete file was staged on a branch, an `UPDATE` began, `main` was moved to the branch, and the `UPDATE`
committed.

**Cause.** A sequence number below the table's last was taken to mean that the change had been seen. Branches share that sequence.

**Fix.** A draft remembers the sequence number of the snapshot of `main` that it read, and conflicts with later delete files.

**Cost.** Our summaries now have `total-delete-files`.

**Test.** `tests/test_iceberg_commits.py::test_an_open_update_does_not_undo_a_move_of_the_main_branch`

**Found by** the outside review of 5eb2023.
