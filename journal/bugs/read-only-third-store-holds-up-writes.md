# A third store whose disk is read-only holds up writes

Hang. Fixed.

**How it showed.** An INSERT took over two minutes.

**Cause.** The store answered probes and failed writes at once, so it was neither lost nor stuck.

**Fix.** A write turns from one of our stores whose requests have kept failing for 2.5 s. The commit excludes it 10 s later, as it does a hung one.

**Cost.** A file that passes a store with a short fault is copied there at its commit.

**Test.** `tests/test_dead_disks.py`.

**Found by** the outside test of disks and operators' mistakes at b27f5502.
