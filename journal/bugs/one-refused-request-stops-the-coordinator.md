# One answer of 400 or 403 from S3 makes the coordinator exit

Crash. Fixed.

**How it showed.** One `ExpiredToken`, in answer to the regular read of the root, stopped the coordinator.

**Cause.** A refusal and a store that had lost its data were the same kind of error.

**Fix.** Lost data is a kind of its own, `StoreLostData`, and only that stops a coordinator. A request that the cluster's bucket
refuses is tried for about a second more.

**Test.** `tests/test_takeover.py::test_refused_requests_do_not_stop_the_coordinator`

**Found by** the outside review of 5eb2023.
