# On a disk that keeps times in whole seconds, a stale conditional write succeeds

Lost data. Fixed.

**How it showed.** The third version of an object got the tag of the first.

**Cause.** A tag is the file's time and inode, and inodes are used again.

**Fix.** A store checks as it starts that its disk keeps a time to the microsecond.

**Cost.** A store no longer runs on such a file system.

**Test.** `tests/test_store.py::test_a_store_refuses_a_disk_on_which_two_versions_could_get_one_tag`

**Found by** the outside review of 5eb2023.
