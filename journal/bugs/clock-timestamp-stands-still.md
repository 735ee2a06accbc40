# `clock_timestamp()` stands still

Wrong answer (kn20). Open: a fix was tried, and undone.

**How it showed.** `clock_timestamp() - statement_timestamp()` is zero in every row, however long the statement runs.

**Cause.** The binder makes it a constant, so that a task that is run again gives the same rows. The manual says so.

**The attempt.** bf91bd8f made it a volatile function that read its node's clock for each row, and never gave a time before the statement's start. That did more harm than the bug:

- It trusted the workers' clocks (k1a). With one two days ahead, `DELETE FROM events WHERE at < clock_timestamp() - interval '1 day'` deleted rows that were seconds old.
- It took on the limits of `random()` (k1e). A correlated `LIMIT` no longer ended a recursion that started from it. Its alias in `HAVING`, `rank(clock_timestamp()) WITHIN GROUP`, and such a correlated `WITH` that was read twice were refused.
- A filter by it skipped no file, and a query that had sent rows failed if they had to be computed again.

**Wrong guesses.** Only a clock that is behind was thought to matter. Retries were thought to need a seed, but the scheduler compares a task's new output with its old one.

**Left to try.** The coordinator's start plus the time that has passed on monotonic clocks would trust no worker's date. It would still be volatile, and so still break programs that follow the manual of a3f88f76.

**Test.** `crates/session/tests/statements/dialect.slt` is expected to fail. In `tests/test_clocks.py`,
`test_a_workers_wrong_clock_deletes_no_fresh_row` and `test_a_limit_ends_a_recursion_that_starts_from_the_clock` guard the next attempt.

**Found by** the outside review of a3f88f76. The outside test of a7c98394 found what the attempt broke.
