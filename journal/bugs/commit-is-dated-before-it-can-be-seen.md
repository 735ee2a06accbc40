# A commit is dated before anyone can see it

Wrong answer. Open.

**How it showed.** While a commit waited 5 s for a store, a client read the time and an empty table. `FOR TIMESTAMP AS OF` that time later gave the commit's row.

**Cause.** The date is in the table's metadata, which must be stored before the commit can land. Reads go on meanwhile. The gap is usually some milliseconds.

**Fix.** None was tried. No date that is written before the commit can be exact, unless every read of the table waits for a commit that has been dated, and so for a
store that the read does not need. Recording the moment afterwards takes a second commit, which a crash can lose. A version's number is exact.

**Test.** `tests/known_issues/test_outages.py::test_an_earlier_time_has_the_rows_that_were_read_while_a_commit_waited`

**Found by** a tester of the core.
