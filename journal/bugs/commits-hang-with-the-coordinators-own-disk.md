# Every commit hangs with the coordinator's own disk

Hang. Fixed.

**How it showed.** A coordinator whose folder hung acknowledged no write, although it can do without that folder.

**Cause.** Each commit's revision is written to a file there, as a witness against stores that come back with old disks. A failure of that write was only logged,
but it was made on the thread that commits, and had no time limit.

**Fix.** Another thread writes the file, one write at a time, and the commit goes on without it after 2 s.

**Cost.** While the disk hangs, each commit takes 2 s longer, and only the other witnesses remember it, as when that disk is lost.

**Test.** `tests/test_partial_faults.py::test_a_coordinator_whose_own_disk_hangs_goes_on_committing`

**Found by** a developer, with injected faults, and a tester of the core.
