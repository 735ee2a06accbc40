# A commit to another catalog that stays in doubt leaves its files

Broken promise. Open.

**How it showed.** An `INSERT` loses its request, and its coordinator dies, or the table is renamed before we can look. It has not landed,
and its files stay in the other party's table.

**Cause.** Files are deleted only on proof that no table has them, and only the statement itself looks for that proof.

**Why it is open.** A fix was built and taken out again, because it destroyed a table. It recorded each try in the root with the sequence
number that it claimed, and deleted the files once another snapshot had that number. But catalogs do not check the number of a snapshot
that has no parent. So after another writer's commit to a branch of an empty table, the files were deleted, the late request landed, and
nobody could read the table.

That case could be excluded, but others cannot. The record can wait for days, and by then the name may lead to a copy that was registered
from older metadata, which has the same UUID and gives the same numbers again. The protocol can neither withdraw a request nor say what
became of it. Files that nobody reads are the lesser harm, and the owner's removal of orphan files deletes them.

**Test.** `tests/known_issues/test_lake.py::test_a_commit_in_doubt_that_did_not_land_leaves_no_file`. The table that was destroyed is
`tests/test_attached_faults.py::test_a_commit_keeps_its_files_if_it_lands_after_its_coordinator_died`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
