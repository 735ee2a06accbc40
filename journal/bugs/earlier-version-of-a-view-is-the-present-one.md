# `FOR VERSION AS OF` on a view gives the present rows

Wrong answer. Fixed.

**How it showed.** `SELECT * FROM a_view FOR VERSION AS OF 1`, or `FOR TIMESTAMP AS OF`, answered as if the clause were not there.

**Cause.** A view was looked up by its name alone.

**Fix.** It is refused with 42809. A view keeps no history of its query, and its tables number their versions separately.

**Test.** `tests/test_stored_sql.py::test_a_view_has_no_earlier_versions`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
