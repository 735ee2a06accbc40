# Appends make a transaction's `MERGE` or `TRUNCATE` fail, once their versions have expired

Broken promise. Fixed.

**How it showed.** `BEGIN; MERGE ...`, then 140 inserts by others, then `COMMIT` gave 40001. On a busy table such a job failed at every try.

**Cause.** Such a commit conflicts with a later one of its kind, which it looks for among the later snapshots. It took any that had expired for one.

**Fix.** Each snapshot's summary records the sequence number of the last such commit. Another tool's snapshot has no such record, which a second tester
showed to give the same conflict. So an expiry that would lose the knowledge leaves it in a property.

**Cost.** One more entry in each summary.

**Test.** `tests/test_transactions.py::test_a_merge_conflicts_only_with_its_like_though_the_versions_between_have_expired`,
`tests/test_iceberg.py::test_another_tools_appends_do_not_conflict_with_a_merge_once_they_have_expired`

**Found by** a tester of the core.
