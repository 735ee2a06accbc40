# With several stores, a disk that takes over 15 s to answer fails queries

Broken promise. Fixed.

**How it showed.** Each `open` of a table's file took 17 s. A query that used to take that long failed with 58030 after 140 s.

**Cause.** [An earlier fix](queries-wait-for-a-store-whose-disk-hangs.md) gave up every read after 15 s without a byte, and each new try started afresh.

**Fix.** Only reads of the spool are given up so early, since that data can be made again on another store.

**Cost.** A task that reads a table from a disk that really hangs keeps its slot until its requests time out, as it did before that fix.

**Test.** `tests/test_failing_disks.py::test_a_query_waits_for_a_disk_that_is_very_slow`

**Found by** a tester of an earlier fix.
