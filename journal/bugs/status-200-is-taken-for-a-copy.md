# An export takes any status 200 for a finished copy

Lost data. Fixed.

**How it showed.** An export succeeded with 6 of its 9 rows, after S3's answer to one copy ended without a result.

**Cause.** `object_store` does not read that answer, and the export then deleted its sources.

**Fix.** The HTTP client requires the whole result of a copy, a completion, a deletion and a listing, and otherwise tries again. [The design](../trusting-other-programs.md).

**Test.** `tests/test_exports.py::test_the_status_200_without_a_result_finishes_no_copy_upload_or_deletion`

**Found by** trying other engines' bug reports.
