# PyIceberg reports an error for each file that it deletes

Broken promise. Fixed.

**How it showed.** The file went, and the call failed with `ACCESS_DENIED`.

**Cause.** After a deletion Arrow writes an empty object that stands for the file's folder, and the S3 endpoint refused that name.

**Fix.** It accepts such a marker, and stores nothing.

**Test.** `tests/test_catching_up.py::test_a_disk_that_has_missed_only_a_deletion_catches_up`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
