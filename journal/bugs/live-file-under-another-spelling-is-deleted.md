# A file that a commit names by another spelling of its URL can be deleted while it is live

Lost data. Fixed.

**How it showed.** By reading. Commits that named a file in the table's folder as `s3a://...`, or with a final slash, were accepted.

**Cause.** Files are known to be live by the text of their URLs. So another tool could delete such a file, and the expiry of a version that had it under the usual spelling would too.
With `s3a://`, a commit could also take in another table's file.

**Fix.** Such a commit is refused, with a hint. Our own queries could not read `s3a://` there.

**Test.** `tests/test_iceberg_commits.py::test_a_commit_cannot_name_a_file_by_another_spelling`

**Found by** a developer, reading the code.
