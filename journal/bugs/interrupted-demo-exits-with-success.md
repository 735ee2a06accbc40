# A demo that is stopped before its verdict exits with 0

Broken promise. Fixed.

**How it showed.** `demo --exit` and `bench` exited with 0 on SIGTERM, having checked nothing.

**Cause.** A signal counted as the normal end, which it is only for a cluster that stays up.

**Fix.** They fail unless they got that far.

**Test.** `tests/test_local_cluster.py::test_a_demo_that_is_stopped_before_its_verdict_fails`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
