# After a restore that missed a store, a table mixes the backup's rows with rows that were given up

Wrong answer. Fixed.

**How it showed.** A job wrote the same file names again after the backup. Two of three stores were put back. The table then had rows of both times.

**Cause.** A file whose name may be reused is replaced only on a store that is behind. The missed store's mark was ahead.

**Fix.** A restore moves each such file aside on every store that remembers a commit which the restored root lacks. A restored neighbour fills the name again, and without one the table fails with XX001 ([quorums](../quorums.md)).
The first fix replaced the files only if both neighbours were restored, and otherwise still read the later ones.

**Cost.** Such a start copies all files that other tools wrote to that store. The operator deletes `set-aside/`.

**Test.** `tests/test_catching_up.py::test_a_store_that_a_restore_missed_loses_its_later_files_of_the_same_names`, and the test after it.

**Found by** a tester of an earlier fix.
