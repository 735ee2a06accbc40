# An old disk beside a store that was moved brings deleted files back for good

Broken promise. Fixed.

**How it showed.** Now and then, the check of the promises found a few more data files than the tables have. The stores had been moved, then one had gone back to an older disk, and a version had expired while that disk was away.

**Cause.** A move puts a store's mark in doubt until the next takeover, which then [copied in both directions and deleted nothing](restore-that-missed-a-store-leaves-one-copy.md). So the old disk gave its neighbour the expired files. Their expiry had ended, and nothing looked for them again.

**Fix.** [The manifests decide](catching-up-deletes-the-last-copy.md) about each file that only a store which is behind has, whether or not its neighbour is in doubt.
Since that neighbour may have lost any file, what no current manifest names but may yet be read is kept too: the outline and the metadata beside a live manifest list, the files of an expiry that has not ended, and those of a table that may be registered again.

**Cost.** Such a takeover reads the manifests of each table that has such files. A store that a restore missed, and that counts as behind, now loses the files of the history that was given up.

**Test.** `tests/test_catching_up.py::test_files_that_were_deleted_while_a_disk_was_away_go_when_it_catches_up[moved]`. `test_an_old_disk_gives_back_all_that_its_neighbour_lost_in_a_move` checks that no more is deleted.

**Found by** a developer, with the check of the promises.
