# Another tool's upload fails if it has to ask twice for its completion

Broken promise. Fixed.

**How it showed.** While a store restarted, PyIceberg's append failed with "a table's files cannot be replaced". Nothing was committed.

**Cause.** The S3 endpoint takes a repeated `CompleteMultipartUpload` for an attempt to replace the file.

**Fix.** An upload succeeds if the file already has its bytes, which also mends a repeated `PutObject`. A part's ETag is now its size and hash,
so a repeat can be checked when the parts are gone. If the first request reached only one of the file's two stores, the repeat makes the other copy.

**Cost.** Uploads are hashed. An upload to a name that is taken is received whole before it is refused.

**Test.** `tests/test_iceberg_commits.py::test_another_tool_can_send_an_upload_again_if_it_missed_the_answer`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
