# Another tool's commit can name a part of an unfinished upload as a data file

Lost data. Fixed.

**How it showed.** The commit was accepted and its rows were read. To abort the upload then deleted the live file.

**Cause.** Parts wait in the table's folder, and may be replaced and deleted without a look at the table's versions. A commit could
name any file in that folder.

**Fix.** A commit that names a file in the folder of parts is refused.

**Test.** `tests/test_iceberg_commits.py::test_a_commit_cannot_take_in_a_part_of_an_unfinished_upload`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
