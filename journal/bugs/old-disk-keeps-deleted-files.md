# Files that were deleted while a disk was away stay on it

Broken promise. Fixed.

**How it showed.** An old disk brought back the files of expired versions, and nothing ever deleted them.

**Cause.** Catching up only added files.

**Fix.** A store that is behind loses each file that its up-to-date neighbour should hold too and does not. At first that left out files that other
tools wrote, whose names can be used again, and a disk that lacked no committed file and so was not behind. Now the coordinator confirms its epoch
before it deletes, as the sweeper does, and raises the stores' marks after files have been deleted for good.

**Cost.** With several stores, each file that another tool deletes takes a commit.

**Test.** `tests/test_catching_up.py::test_files_that_were_deleted_while_a_disk_was_away_go_when_it_catches_up`, and the test after it

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
