# A task waits for ever if the only worker that is large enough hangs

Hang. Fixed.

**How it showed.** By reading the code, and then in a script. The task had outgrown the other workers, so none was asked.

**Cause.** The largest worker was taken to be of use for as long as it answered.

**Fix.** Once a task has stalled on a worker for longer than it would wait for a store, that worker counts as gone for it. The task runs
alone on the largest of the others, and fails with 53200 if that is too small.

At first that refused a query whose store had only throttled it for that long. So if the attempt on the smaller worker stalls too and
gets over it, the earlier stalls are forgotten.

**Test.** The scripts `only_large_worker_hangs` and `only_large_worker_waits_for_a_slow_store`, and the simulation's `queries_end_beside_their_users_endless_ones_and_without_the_large_worker`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
