# A full or failing local folder is reported as an error of configuration

Broken promise. Fixed.

**How it showed.** An export to a full folder failed with F0000, not 53100. So did a read that the disk failed.

**Cause.** Every error of a local folder, other than a file that is missing or exists, gets that one kind.

**Fix.** The system's error decides: 53100 for a full disk or quota, F0000 for a path or a permission that is wrong, and 58030 for the rest.

**Test.** `tests/test_exports.py::test_a_local_folder_that_is_full_or_fails_is_not_called_misconfigured`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
