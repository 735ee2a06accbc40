# A query failed if the spool was slow on every store

Needless failure (the rest of kn59). Fixed.

**How it showed.** Each `open` in the spool of two stores took 17 s. A query whose tasks read the spool failed with 58030 after 7 minutes.

**Cause.** A task [gives up such a read](queries-wait-for-a-store-whose-disk-hangs.md) after 15 s, so that its input is made again on another store, even if that is as slow.

**Fix.** A node remembers that a store was stuck until that answers promptly. A read is given up only while some store is not so marked. The query takes 2 minutes.

**Wrong guess.** Our expected failure read a large result, which the coordinator does with more patience. It failed only because 100 MB at that pace outlast its timeout,
and with a tenth of the rows it passed without the fix. The new test has tasks read the spool.

**Cost.** If the disks of all stores hang, tasks keep their slots until their requests time out.

**Test.** `tests/test_failing_disks.py::test_a_query_waits_for_a_spool_that_is_very_slow_on_every_store`. The older case stands beside it, and checks all 3,000,000 rows.
It takes about 260 s, so it lacks its old limit of 200 s.

**Found by** our own list of known issues.
