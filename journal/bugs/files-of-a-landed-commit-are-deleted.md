# The files of a commit that landed in another catalog are deleted

Lost data. Fixed.

**How it showed.** A proxy sent the commit twice and reported the conflict. The table was renamed, we deleted its current manifest
list, and nobody could read it.

**Cause.** A refusal was taken for proof, before we had seen the same table without our snapshot.

**Fix.** Files are given up only after that table, known by its UUID, has ruled out every try.

**Cost.** A commit that stays in doubt leaves its files, for the owner's removal of orphans.

**Test.** `tests/test_attached_faults.py::test_the_files_of_a_commit_that_a_proxy_sent_twice_are_not_deleted`

**Found by** the outside review of 5eb2023.
