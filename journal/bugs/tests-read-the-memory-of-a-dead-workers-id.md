# The tests read the memory of whichever process has a dead worker's id

Broken promise. Fixed.

**How it showed.** Once, a worker of 512 MiB that had been killed a minute before the end of its test was said to have held 979 MiB.

**Cause.** Inferred: its peak was read again at the end, by its process id, on a machine that was going through ids quickly.

**Fix.** The peak is read while the process lives, and just before it is killed, but not once it has been reaped.

**Test.** `tests/test_partial_faults.py::test_spooled_data_on_a_store_whose_disk_hangs_is_computed_again` showed it. No test stages a reused id.

**Found by** a run of all the tests.
