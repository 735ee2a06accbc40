# The tests' `pause` returns before the node has stopped

Broken promise. Fixed.

**How it showed.** Two tests failed now and then on a busy machine: a paused store still answered, and a paused coordinator still
committed.

**Cause.** `Node.pause` only sent SIGSTOP. The other threads run on until the kernel schedules the one that takes the signal.

**Fix.** It waits until the kernel reports the process as stopped.

**Test.** `tests/test_harness.py::test_no_thread_of_a_node_runs_once_it_has_been_paused`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
