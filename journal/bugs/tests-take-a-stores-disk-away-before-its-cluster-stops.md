# Tests take a store's disk away before its cluster stops

Broken promise. Fixed.

**How it showed.** Once in 20 runs on a busy machine, a test of a full disk passed, and then its coordinator was found to have exited by itself. With a delay before the cluster's end, four tests did so.

**Cause.** The small disk was unmounted first. A coordinator that looked at its store in that moment found it empty, and rightly stopped.

**Fix.** A test's small disk and temporary folder are set up before its clusters, and so go after them.

**Test.** `tests/test_store_faults.py::test_a_table_can_be_dropped_while_another_program_keeps_the_disk_full`

**Found by** a developer, repeating the tests of full disks.
