# A commit names a file by a path that leads out of its table

Security hole. Fixed.

**How it showed.** On S3, a writer committed a data file called `data/../../../history/...`, with slashes or with backslashes, and expired its version. The
sweeper then asked for that path again and again, and never finished with the table. SeaweedFS refused it; a service that resolves such paths would
have deleted the audit trail's file.

**Cause.** A URL that could not be resolved was taken to lie outside the cluster, and so was not checked. The sweeper went by its prefix.

**Fix.** A commit is refused if a file's URL begins as the cluster's own do and cannot be resolved.

**Test.** `tests/test_iceberg_commits.py::test_a_commit_cannot_name_a_file_by_a_path_that_leads_out_of_its_table`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
