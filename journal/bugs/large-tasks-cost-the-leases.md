# Large tasks cost the workers their leases

Hang. Fixed.

**How it showed.** With tasks of 3 MB and a link of 100 Mbit/s, 70 to 100 attempts were lost. At 40 Mbit/s the query did not end.

**Cause.** Leases queued behind whole tasks, in the coordinator and in its kernel.

**Fix.** A large task is sent in parts of 32 KiB, which all other messages pass, and the kernel holds only 32 KiB unsent. Letting any bytes
renew a lease was not chosen: a worker could then run on without having heard a stop.

**Cost.** A new message, `TaskPart`.

**Test.** `tests/test_partial_faults.py::test_large_tasks_do_not_cost_the_workers_their_leases`

**Found by** the outside review of 5eb2023.
