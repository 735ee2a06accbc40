# A commit that gives a removed snapshot's id to a new one lets a reader's files be deleted

Lost data. Fixed.

**How it showed.** Another tool removed a snapshot and added one with the same id in one commit, and then deleted the old data file.
An open `REPEATABLE READ` transaction that held the old snapshot failed with XX001.

**Cause.** Expired snapshots were found by their ids, so no expiry was noted, and nothing kept the files for those who still read them.

**Fix.** A snapshot has also expired if its id now stands for another manifest list.

**Test.** `tests/test_iceberg_commits.py::test_a_version_whose_id_is_given_to_another_keeps_its_files_for_its_readers`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
