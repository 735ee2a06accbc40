# A worker that serves another coordinator is not heard, and then forgets what it witnessed

Lost data. Fixed.

**How it showed.** By reading, and staged. A coordinator was cut off from the store but kept its worker. The store's disk was put back, and a successor served it. The worker
then joined the successor, and the loss was never reported.

**Cause.** Only a worker that registered counted as a witness, and one that has a coordinator merely asks the others for their epochs. On hearing a later epoch it took that
coordinator's checkpoint in place of its own, unchecked.

**Fix.** The question carries the worker's name and checkpoint. A coordinator that is starting counts it as a witness, and one that serves answers only if its root includes that checkpoint.

**Cost.** The workers' protocol has changed.

**Test.** `tests/test_old_disks.py::test_a_worker_that_serves_another_coordinator_is_a_witness`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
