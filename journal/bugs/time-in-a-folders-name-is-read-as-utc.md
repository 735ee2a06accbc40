# A `timestamptz` in a folder's name is read as UTC

Wrong answer. Fixed.

**How it showed.** In Tokyo, `WHERE at = '2024-01-01 10:00'` missed the folder of that name, though it found the same text in a file.

**Cause.** Folders' names are converted when the files are listed, and the listing did not know the session's zone.

**Fix.** It is given the zone.

**Cost.** A `REPEATABLE READ` transaction that changes its zone between two reads of such a folder fails, since it keeps its first listing.

**Test.** `tests/test_file_values.py::test_a_time_in_a_folders_name_is_in_the_sessions_time_zone`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
