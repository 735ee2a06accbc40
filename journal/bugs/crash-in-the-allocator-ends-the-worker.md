# A worker whose attempt crashes inside the allocator may end instead of restarting

Broken promise. Fixed.

**How it showed.** Two attempts that did little but allocate were aborted at random moments. All 228 crashes were
[logged with their attempt](crash-while-memory-is-measured-goes-unreported.md), but twice the worker then died of the signal after 5 s.

**Cause.** Probably the crashed thread holds the ceiling's lock or one of jemalloc's. The other attempts, or the worker as it shuts down, wait for it.

**Fix.** A thread that does nothing else starts the program again if the process is still there 3 s after a crash. The signal's handler cannot do
that itself, since the new process would inherit the attempt's low priority.

**Test.** `tests/test_worker_faults.py::test_a_worker_restarts_after_a_crash_though_its_control_thread_is_stuck`. The test before it aborts at random moments.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
