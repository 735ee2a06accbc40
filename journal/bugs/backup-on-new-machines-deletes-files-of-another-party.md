# A backup that is started on new machines deletes files of another party's table, and of a finished export

Lost data. Fixed.

**How it showed.** A store was copied while an export and an `INSERT` into an attached table were under way. Both were acknowledged. The copy was then started with new nodes, as after a disaster or in a drill.
It deleted the files of both, and the other party's table was unreadable for everyone.

**Cause.** [The care that a restore takes](restore-deletes-files-of-another-party.md) came only with `--restore-revision`. If no node remembers more, nothing asks for that option, and the old records look like those of a crash.

**Fix.** Every takeover takes that care unless it knows that its root is the latest. On our stores, one that holds the root must have run throughout. A bucket shows nothing, so there [it never knows](bucket-put-back-deletes-files-of-another-party.md).

**Cost.** If the stores and the coordinator stop together, a write to another catalog that was under way leaves its files, unread. An export that was under way is judged by its folder before the first query,
which waits up to 30 s for a location that is away.

**Test.** `tests/test_attached_faults.py::test_restoring_a_backup_from_during_an_insert_deletes_none_of_its_files` and
`tests/test_exports.py::test_an_export_that_was_under_way_in_a_backup_is_read_whole_or_not_at_all`, each with `restore_on_new_machines`. The files that are left are in `tests/known_issues/test_lake.py`.

**Found by** a tester of the operator's tools.
