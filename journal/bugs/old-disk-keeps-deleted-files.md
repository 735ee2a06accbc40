# Files that were deleted while a disk was away stay on it

Broken promise. Partly fixed.

**How it showed.** An old disk brought back the files of expired versions, and nothing ever deleted them.

**Cause.** Catching up only added files.

**Fix.** A store that is behind loses each file that its up-to-date neighbour should hold too and does not. What is left takes space and
does no other harm: files that other tools wrote, whose names can be used again, and a disk that lacks no committed file and so is not behind.

**Test.** `tests/test_catching_up.py::test_files_that_were_deleted_while_a_disk_was_away_go_when_it_catches_up`
