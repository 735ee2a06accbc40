# A file that reaches the store very late stays until its table is dropped

Broken promise. Open.

**How it showed.** It was found by reading, and staged: a file that appears in a committed write's folder after 300 more commits stays.
It takes space, and is never read.
Once, among many faults, two metadata files also outlasted their dropped table. A dropped folder leaves the same watch, but that cause is not established.

**Cause.** The sweeper watches a write's folder for an hour, or until 128 to 256 newer ones crowd it out of the root. A paused worker,
or a request that the network holds up, can be later than that.

**Why it is open.** Two designs were worked out, and neither was built. A longer watch only moves the limit, since a worker can be paused for
any time, and one that is kept in memory ends with the coordinator. What would close it is to compare whole tables with their manifests
for ever. But the sweeper now deletes only in folders that the root names. With that comparison, a root from an old disk, or one mistake in the
set of live files, would delete committed rows unasked. That is a worse risk than a file that is never read.

**Test.** `tests/known_issues/test_disks.py::test_a_late_file_of_a_committed_write_is_deleted_after_many_other_commits`.
