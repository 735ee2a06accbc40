# A query that names a file in two ways can read two versions of it

Wrong answer. Fixed.

**How it showed.** An external table and a pattern over one folder gave the old and the new content.

**Cause.** They are listed apart, and the caches answered for the old version.

**Fix.** A snapshot that lists one URL with two ETags fails with XX001.

**Test.** `tests/test_exports.py::test_a_query_that_names_a_file_twice_reads_one_version_of_it`

**Found by** the outside review of 5eb2023.
