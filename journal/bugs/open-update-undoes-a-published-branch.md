# An open `UPDATE` brings back rows that a published branch deleted

Lost data. Fixed.

**How it showed.** A delete file was staged on a branch, an `UPDATE` began, `main` was moved to the branch, and the `UPDATE`
committed.

**Cause.** A sequence number below the table's last was taken to mean that the change had been seen. Branches share that sequence.

**Fix.** A draft remembers the snapshots that it read. They must still be ancestors of `main`, with no later delete files. So a
rollback is a conflict too.

**Cost.** If the versions in between have expired, a change to a table with delete files conflicts. Our summaries now have
`total-delete-files`.

**Test.** `tests/test_iceberg_commits.py::test_an_open_update_does_not_undo_a_move_of_the_main_branch`
