# After a restore that missed a store, a table mixes the backup's rows with rows that were given up

Wrong answer. Partly fixed.

**How it showed.** A job wrote the same file names again after the backup. Two of three stores were put back. The table then had rows of both times.

**Cause.** A file whose name may be reused is replaced only on a store that is behind. The missed store's mark was ahead.

**Fix.** A restore marks a store as behind if it remembers a commit that the restored root lacks, and both its neighbours are as restored. It then gets those files from them.

If a neighbour was missed too, or is behind, the backup's version of some files is on no store that can be trusted, and the later one is still read, unless the table fails with XX001 because another file is gone. Refusing that restore was not chosen:
after the first two stores have lost their latest disks, it is the only way to get any table back. Iceberg's manifests have no checksum that would tell the two versions apart.

**Cost.** Such a start copies all files that other tools wrote to that store again.

**Test.** `tests/test_catching_up.py::test_a_store_that_a_restore_missed_loses_its_later_files_of_the_same_names`.
Open: `tests/known_issues/test_disks.py::test_a_restore_that_missed_two_neighbours_shows_no_rows_that_were_given_up`

**Found by** a tester of an earlier fix.
