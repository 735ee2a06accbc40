# A restore that missed a store, or was cut short on one, leaves files with one copy for good

Lost data. Fixed.

**How it showed.** Two of three stores were put back to a backup, and the third was forgotten, or its copy stopped part-way. The restore was accepted, and all rows could be read. When a neighbour's disk was later replaced, the table's files were gone.

**Cause.** A store whose mark had reached the root's sequence was taken to have every file. That holds only for the folder in which the mark was written, and for the history in which it was.

**Fix.** A mark now says in which life of its store the files were last compared with the neighbours'. It is in doubt if the folder has been copied or moved since, and `--restore-revision` puts every mark in doubt.
A takeover that finds such a mark on a store that is not behind compares all stores. It copies what is missing or too short in both directions, and deletes only [the waste on a store that is behind](old-disk-beside-a-moved-store-brings-back-deleted-files.md). If a disk is too full for that, it serves, and the next start tries again.
A coordinator that is serving when a store comes back with a copy lists the files too, and restarts if that store lacks one that is committed.

**Cost.** Such a start lists every table's files, as does the first after an upgrade. Files of the history that was given up, if a forgotten store that does not count as behind has some, get second copies. The marks have a new member.

**Test.** `tests/test_catching_up.py::test_a_store_whose_restore_went_wrong_is_given_its_files`, and the test after it.

**Found by** a tester of the operator's tools.
