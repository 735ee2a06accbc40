# A standby whose own disk fails never takes over

Hang. Open.

**How it showed.** The standby's disk gave EIO, and it logged nothing. The serving coordinator then stopped, and nobody served.

**Cause.** The lease carries its holder's checkpoint, which is read from that disk. The failure is taken for an outage, and the standby tries again for ever.

**Fix.** None was tried. Doing without the file in the lease is not enough, since a coordinator that starts also reads it, to notice stores with old disks.

**Test.** `tests/known_issues/test_failing_disks.py::test_a_standby_whose_own_disk_fails_takes_over`

**Found by** a tester of the core.
