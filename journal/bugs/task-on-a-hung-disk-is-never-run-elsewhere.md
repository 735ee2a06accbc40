# A task on a disk that hangs is never run elsewhere

Hang. Fixed.

**How it showed.** If its one duplicate hung too, or it had run out of memory or failed before, a task waited for ever beside idle workers.

**Cause.** A straggler got one duplicate, and none if it had had trouble. Nothing told a task that hangs from one that computes.

**Fix.** Workers report attempts that have used next to no CPU for 3 s. Once such an attempt is also late for its stage, its task goes back
in line for another worker, as often as that happens. A task prefers the worker where its trouble is longest past, and knows a worker by its
host, since the watchdog restarts one that hangs. Counting troubles instead failed in the simulation: each restart looked like a clean
worker.

**Cost.** Heartbeats have a new field. A late attempt that waits for a slow store gets duplicates too. A worker with such a disk stays
`active`, and each task that lands on it loses some seconds.

**Test.** `tests/test_partial_faults.py::test_a_task_whose_duplicate_hangs_on_a_bad_disk_too_is_run_by_a_healthy_worker`, the script
`stalled_attempts`, and the simulation with partial faults.

**Found by** the outside review of 5eb2023.
