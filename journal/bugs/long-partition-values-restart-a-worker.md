# Long partition values restart a worker

Restart. Fixed.

**How it showed.** A write of 700 partitions with values of 200 KB restarted a worker of 256 MiB twice, and then gave 53200.

**Cause.** A write describes each file that it has made, with its partition's values. It gave up its reservation and emitted all descriptions as one batch, here of 140 MB.
The task's output then took its own buffers as if that memory were free.

**Fix.** The descriptions leave in batches of about 1 MiB, and the rest stays reserved.

**Cost.** Each description is copied once more.

**Test.** `test_long_partition_values_restart_no_worker` in `tests/test_growing_batches.py`.

**Found by** the outside test of the core at dbe78dcf.
