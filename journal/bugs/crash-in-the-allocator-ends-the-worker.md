# A worker whose attempt crashes inside the allocator may end instead of restarting

Broken promise. Open.

**How it showed.** Two attempts that did little but allocate were aborted at random moments. All 228 crashes were
[logged with their attempt](crash-while-memory-is-measured-goes-unreported.md), but twice the worker then died of the signal after 5 s.

**Cause.** Probably the crashed thread holds the ceiling's lock or one of jemalloc's. The other attempts, or the worker as it shuts down, wait for it.

**Fix.** None. The signal's handler could start the program again itself, but the new process would inherit that thread's low priority.
A supervisor such as systemd starts the worker again.

**Test.** `tests/known_issues/test_workers.py::test_a_worker_restarts_though_its_attempt_crashes_while_it_allocates`
