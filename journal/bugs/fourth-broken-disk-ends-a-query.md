# The fourth broken disk ends a query, and so does one worker with a wrong key

Broken promise. Fixed.

**How it showed.** A query failed with four healthy workers of eight idle. One worker with a wrong S3 key failed whichever query it joined,
with F0000.

**Cause.** Any four failures ended a task, and broken workers always have room. An error of configuration was never retried, though it may
be one worker's alone.

**Fix.** Such a task goes to each worker in turn, and fails for good only when more than half have failed it, or all that can run it have
for 30 s. Errors of configuration count the same way.

**Cost.** A task that must fail, as on a damaged file, is tried on half of the workers first, one after another. An error of configuration
takes 3 s longer on one worker.

**Test.** The script `half_the_disks_broken`, and the simulation with partial faults.

**Found by** the outside review of 5eb2023.
