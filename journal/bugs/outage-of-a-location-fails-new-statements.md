# An outage of a location's bucket fails new statements after 4 s

Broken promise. Partly fixed.

**How it showed.** A bucket answered 500 for 8 s. Queries and exports that began meanwhile failed with 58030, though a running query outlasted 30 s.

**Cause.** A request to another party's bucket gives up after 4 s, since the address may be wrong. A task is then run again, but nobody repeats what the coordinator asks while it plans.

**Fix.** Planning a query or an export, or committing to an attached table, waits 2 minutes for a bucket that has served this coordinator before. Cancels and time limits end the wait.
Giving that time to every request was rejected: the list of tables describes each external table, so one lost bucket would hold up everyone's `\d`.

**Cost.** A query on a bucket that is gone for good fails after 2 minutes, until the coordinator restarts.

**What is left.** The steps that complete an export still give up after 4 s. A cancel cannot stop them, so waiting there needs more than a longer limit, and has not been tried.

**Test.** `tests/test_exports.py::test_a_statement_that_begins_in_an_outage_waits_for_a_bucket_that_has_answered_before`, the one after it, and expected to fail,
`tests/known_issues/test_lake.py::test_an_export_outlasts_an_outage_while_its_files_are_put_in_place`

**Found by** a tester of the clients.
