# A commit to another catalog that stays in doubt leaves its files

Broken promise. Partly fixed.

**How it showed.** An `INSERT` loses its request, and its coordinator dies, or the table is renamed before we can look. It has not landed,
and its files stay in the other party's table.

**Cause.** Files are deleted only on proof that no table has them, and only the statement itself looked for that proof.

**Fix.** Each try is recorded in the root with the sequence number that it claims. Whoever cleans up goes on looking at the table, and
deletes the files once other snapshots have all those numbers. So they go with the table's next commit.

There is no such proof for a table that has been renamed or dropped, whose versions have expired, that is of format version 1, or that the
commit was to create. In the case that is left, the request may still be on its way and would land if the table got its name back. The
protocol cannot withdraw a request, and a wrong guess makes the table unreadable for everyone. The owner's removal of orphan files deletes
them.

**Cost.** The root's `leftovers` gain `sent`. Each further try of a commit takes a commit of the root.

**Test.** `tests/test_attached_faults.py::test_a_commit_whose_coordinator_dies_keeps_its_files_only_while_it_may_land`, and for what is
left, `tests/known_issues/test_lake.py::test_a_commit_in_doubt_that_did_not_land_leaves_no_file`
