# The test of a worker's wrong clock may never give that worker a task

Broken promise. Fixed.

**How it showed.** It waited a minute for the worker to blame its clock, in one run of CI in four. Every insert had succeeded at
its first attempt.

**Cause.** The test did not make sure of its fault. Each insert is one task, and ties go to the worker that registered first,
which was the healthy one. That order alone does not always fail: in four tries a later insert reached the other worker, and why
none did in CI is not known.

**Fix.** The worker with the wrong clock is started first, so the first insert goes to it. The assertions and limits are the same.

**Test.** `tests/test_clocks.py::test_a_worker_whose_clock_s3_refuses_leaves_its_work_to_the_others`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
