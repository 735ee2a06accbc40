# An outage of a location's bucket fails new statements after 4 s

Broken promise. Partly fixed.

**How it showed.** A bucket answered 500 for 8 s. Queries and exports that began meanwhile failed with 58030, though a running query outlasted 30 s.

**Cause.** A request to another party's bucket gives up after 4 s, since the address may be wrong. A task is then run again, but nobody repeats what the coordinator asks while it plans.

**Fix.** Planning a query or an export, or committing to an attached table, waits 2 minutes for a bucket that has served this coordinator before. Cancels and time limits end the wait.
Giving that time to every request was rejected: the list of tables describes each external table, so one lost bucket would hold up everyone's `\d`.

**Cost.** A query on a bucket that is gone for good fails after 2 minutes, until the coordinator restarts.

The steps that complete an export wait as long. A cancel could not stop them, and now can until the step that makes the export visible.

**What is left.** The check of a new view, and the read of a long Parquet footer, still give up after 4 s.

**Test.** `tests/test_exports.py::test_a_statement_that_begins_in_an_outage_waits_for_a_bucket_that_has_answered_before`, and the tests around it.

**Found by** a tester of the clients.
