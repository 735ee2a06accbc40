# Healthy workers are called `cut off` when the other half has lost the store

Hang. Fixed.

**How it showed.** Where no worker reaches another, and half had lost the store too, all were `cut off`, and queries waited for a store that
was well.

**Cause.** Isolated workers got work only if they were most of all workers. Those without a store have no traffic, and never find out that
they are isolated.

**Fix.** Only workers that could work are counted, and half of them is enough.

**Test.** The script `useless_workers_do_not_outvote`, and the simulation with partial faults.

**Found by** the outside review of 5eb2023.
