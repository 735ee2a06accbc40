# An `INSERT` lands twice if its answer is lost and its snapshot expires

Lost data. Fixed.

**How it showed.** The statement ended normally, and its rows were there twice, or came back after someone had deleted them.

**Cause.** Not finding our snapshot was taken for proof that the commit had not landed.

**Fix.** A commit is sent again only if its sequence number is still free or is another snapshot's. In format version 1 the branch
must lead back to its parent. If it had none and its answer was lost, the table must still be empty, since some catalogs erase a
parent that expires. Our manifest in the current list proves that it landed. Otherwise the error says that it may have been saved.

**Cost.** On a busy table that keeps a single version, an insert that lost a race can end in that error instead of trying again.

**Test.** `tests/test_attached_faults.py::test_a_commit_whose_answer_was_lost_lands_once_though_its_snapshot_has_expired`,
`tests/test_attached_faults.py::test_the_first_commit_to_a_version_1_table_lands_once_though_its_child_has_lost_its_parent`,
`tests/test_attached_faults.py::test_random_writes_through_a_faulty_proxy_land_once_or_say_that_they_did_not`

**Found by** the outside review of 5eb2023.
