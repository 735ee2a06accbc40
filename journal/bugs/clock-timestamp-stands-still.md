# `clock_timestamp()` stands still

Wrong answer. Fixed.

**How it showed.** `clock_timestamp() - statement_timestamp()` was zero in every row, however long the statement ran (kn20).

**Cause.** The binder made it a constant, so that a task that is run again would give the same rows.

**Fix.** It is a volatile function that reads its node's clock for each row. A clock that is behind gives the statement's start. `FOR TIMESTAMP AS OF` still takes that start, since a version is chosen before anything runs.

**Wrong guess.** Retries were thought to need a seed. But the scheduler compares a task's new output with its old one, and restarts the readers if they differ.

**Cost.** Such a query fails with XX001 if its spool is lost after the client has rows. A filter by the clock skips no file, and what is refused for `random()` is refused for it.

**Test.** `tests/test_clock.py`

**Found by** the outside review of a3f88f76.
