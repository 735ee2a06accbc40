# The files that our catalog serves all have one ETag, so a reader's cache gives a deleted file's rows

Wrong answer. Fixed.

**How it showed.** A tool deleted a file that no version needed, and wrote another of the same name and size. A second cluster that read the
folder in place still gave the old rows.

**Cause.** The tag was a constant, on the grounds that no file is ever replaced.

**Fix.** A file has its store's tag. Of two copies, listings and reads both take that of the first holder.

**Cost.** A file's tag changes if its first copy is lost or made again, so a query that reads it in place just then fails with XX001.

**Test.** `tests/test_iceberg.py::test_a_file_that_takes_the_name_of_a_deleted_one_is_not_answered_from_a_readers_cache`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
