# A replaced coordinator reports damage for files that its successor swept

Broken promise. Fixed.

**How it showed.** A `MERGE`, `UPDATE`, `DELETE` or `INSERT ... VALUES` on a coordinator that had just been replaced got XX001 and not
57P01, and a load blamed its file. `system.queries` showed such a statement as `finished`.

**Cause.** Only errors of a running query were checked against the root. The footers of new files are read after the query has ended,
and so is the commit made. A query's outcome was also taken for its statement's.

**Fix.** `Session::conclude` diagnoses the error of every statement, load and commit where it leaves the session, and marks the
statement's queries as failed. One layer does the same for HTTP requests.

**Test.** `tests/test_replaced_coordinator.py::test_a_statement_whose_files_the_successor_swept_reports_no_damage`, and the two tests
after it.

**Found by** the outside review of 5eb2023.
