# After a jump of the clock, a commit that waits over a minute fails with 22023

Broken promise. Fixed.

**How it showed.** The clock had jumped by 10 minutes, and a manifest took 70 s to store. Iceberg refused the snapshot's date.

**Cause.** Since [a slow commit keeps its date](slow-commit-gives-its-tables-several-dates.md), that could be over a minute older than the date which a coordinator with a wrong clock first gave the new metadata.

**Fix.** Metadata with a new snapshot takes the snapshot's date, whatever the clock says.

**Test.** `tests/test_clocks.py::test_a_commit_that_waits_over_a_minute_after_a_jump_gives_its_tables_one_date`

**Found by** a tester of an earlier fix.
