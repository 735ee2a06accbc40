# A commit to another catalog that stays in doubt leaves its files

Broken promise. Open.

**How it showed.** An `INSERT` loses its request, and the table is renamed before we can look. It ends in "may have been saved", has not
landed, and its files stay in the other party's table. So it is if the coordinator dies during the commit.

**Cause.** Files are deleted only on proof that no table has them.

**Why it is open.** Where the table cannot be found, or the versions that would tell have expired, there is no such proof, and a wrong
guess makes the table unreadable for everyone. After a crash a successor could sometimes find it, if each try were recorded in the root
first. That has not been built. The owner's removal of orphan files deletes them.

**Test.** `tests/known_issues/test_lake.py::test_a_commit_in_doubt_that_did_not_land_leaves_no_file`
