# The test of a standby's memory may kill every node before the standby has heard of the commit

Broken promise. Fixed.

**How it showed.** In 5 runs of 60 the standby served the old copy of the store, where the test waited for it to refuse.

**Cause.** The test did not make sure of its witness. It waited until the standby had failed to record *some* commit. The lease
tells of commits up to 0.4 s late, so that could be the list of workers, which was committed before the copy was made. The test then
wiped every node that knew of the later commit. Nobody was left who could notice.

**Fix.** The warning names the revision, and the test waits for the one that it committed. Its faults, assertions and limits are the
same. 180 runs of 180 pass.

**Test.** `tests/test_failing_disks.py::test_a_standby_whose_own_disk_has_failed_still_notices_a_store_that_goes_back`

**Found by** CI.
