# Another tool cannot roll back or delete beside a value that passes a limit (k3g)

**Found by** the outside test of [that check](other-tools-pass-the-limits-of-columns.md).

**How it showed.** PyIceberg could not roll back to a version whose only long value was deleted. Nor could it delete a row from a file that had such a value from an earlier build.

**Cause.** The check read whole files, and took each file that a branch gains for new rows.

**Fix.** A file with a misfit is read again with its deletes. What is left must be among the values that the commit's removed files showed.
A rollback to a version that was current under the present limits is not read at all, as with `rollback_to_version`.

**Cost.** Only a commit with a misfit pays: the coordinator reads that column of the removed files, before the table's turn. One commit can carry over about a million different misfits.

**What is left.** As before, a commit that only takes a delete file away is not checked.

**Test.** `tests/test_commits_beside_misfits.py`.
