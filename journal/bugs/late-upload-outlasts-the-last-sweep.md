# A late multipart upload stays in the bucket

Broken promise. Fixed.

**How it showed.** It was found by reading, and staged: an upload that begins in a write's folder shortly before the sweeper stops watching that
folder is never aborted, and S3 charges for its parts.

**Cause.** The last sweep of a folder deleted its waste files, but only the regular sweeps aborted uploads.

**Fix.** The last one does too.

**Test.** `tests/test_s3.py::test_a_late_upload_is_aborted_when_newer_writes_crowd_its_folder_out`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
