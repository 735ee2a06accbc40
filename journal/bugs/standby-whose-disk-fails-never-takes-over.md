# A standby whose own disk fails never takes over

Hang. Fixed.

**How it showed.** The standby's disk gave EIO, and it logged nothing. The serving coordinator then stopped, and nobody served. A holder whose disk hung never ended on SIGTERM.

**Cause.** The lease carries its holder's checkpoint, which is read from that disk. The failure is taken for an outage, and the standby tries again for ever.

**Fix.** A node reads the file once, when it starts, and exits if it cannot. From then on the checkpoint is in memory, where the lease and the takeover find it, so the standby is still a witness.
All nodes write the file on another thread, so a disk that hangs does not stop the lease either.

**Cost.** A serving coordinator whose disk hangs now keeps its lease, and each of its commits takes 2 s longer. A standby whose disk hangs may take 12 s to take over.

**Test.** `tests/test_failing_disks.py::test_a_standby_whose_own_disk_fails_takes_over`, `test_a_holder_of_the_lease_whose_own_disk_hangs_ends_on_sigterm` and `test_a_standby_whose_own_disk_has_failed_still_notices_a_store_that_goes_back`

**Found by** a tester of the core.
