# An expiry destroyed a version that it was asked to keep

Lost history (h1e). Fixed.

**How it showed.** With `keep_versions = 2`, `DELETE` and then `expire_versions(t, 2)` lost the version before the delete. On any table, so did a second call.

**Cause.** The expiry first rewrites the files with deleted rows. It allowed for that version by keeping one more, but the table's own retention and later calls counted it.

**Fix.** The version has the mark of maintenance, which every count already leaves out. The allowance is gone.

**Cost.** None.

**Test.** `tests/test_expiry.py::test_the_rewrite_of_an_expiry_pushes_out_no_version`

**Found by** the outside test of jobs and maintenance at b27f5502.
