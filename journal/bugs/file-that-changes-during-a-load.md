# A file that changes during a load gives values that it never had

Lost data. Fixed.

**How it showed.** After a rename over it, 222222 was loaded as 22222. A file that was cut short loaded 200 as 2.

**Cause.** A file is opened several times, and nothing compared them.

**Fix.** Each file's inode, length and time of change are noted at the start, and compared before the commit. Keeping it open
would not have been enough, since it can be rewritten in place. Nor would the time of modification, which `cp -p` and `rsync --inplace` set back.
But a `chmod` or a new hard link moves the time of change too, and at first failed the load. If nothing else differs, the load now starts again, with a checksum of each file before and after.
Taking those checksums always would read every file once more. Only a load with a pipe does so, since it cannot start again.

**Test.** `tests/test_loading.py::test_a_file_that_changes_during_a_load_is_not_loaded`

**Found by** the outside review of 5eb2023.
