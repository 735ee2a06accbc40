# The audit trail misses a failed implicit commit, and a failed `FETCH`

Wrong answer. Fixed.

**How it showed.** A lone `COPY`, an ingestion or a string of statements failed at its commit, and every row of the trail said that it was done. So did that of a `FETCH` that failed.

**Cause.** No statement stands for the commit of an implicit block. The entry of a `FETCH` ended before its rows were sent.

**Fix.** Such a commit gets a row with the action `commit` if it fails, as a `COMMIT` has one. Every entry lasts until its rows have been sent, and that of a `FETCH` counts them.

**Test.** `tests/test_watching.py::test_the_trail_has_a_refused_commit_that_no_statement_asked_for`, `test_the_trail_says_how_each_fetch_ended`

**Found by** a tester of the operator's tools.
