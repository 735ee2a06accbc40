# The sweeper deletes files that another tool's commit has taken in

Lost data. Fixed.

**How it showed.** Dropping one table destroyed another to which its files had been added. A file that was added again after
expiry went an hour later. Commits that named missing files, or an expired version, were accepted.

**Cause.** The sweeper assumes that a file has one table and that waste is never needed again. Commits through the Iceberg catalog
were not held to that.

**Fix.** `foreign_snapshots.rs` refuses a commit whose new files lie in another table's folder, are about to be deleted, or do not
exist.

**Cost.** Such a commit reads its new manifests, and asks the store for each new file.

**Test.** `tests/test_iceberg_commits.py::test_a_commit_cannot_take_in_a_file_of_another_table`,
`tests/test_iceberg_commits.py::test_a_commit_can_add_a_file_again_only_while_some_version_keeps_it`,
`tests/test_iceberg_commits.py::test_a_commit_that_names_a_missing_file_is_refused`

**Found by** the outside review of 5eb2023.
