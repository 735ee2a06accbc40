# Planning over files with large footers fills the coordinator

Crash. Fixed.

**How it showed.** `EXPLAIN` over 16 files of 300 columns and 1,000 row groups took more than 2 GiB.

**Cause.** Planning read up to 256 footers at once and kept up to 1,024 of them, as if all were small.

**Fix.** Footers that are longer than a file's tail take turns by their size, in the whole process, and are decoded off the I/O
threads. Planning keeps only the row groups' places and the bounds of the columns that it compares. A folder's estimates come from
the first 32 MiB of footers.

**Cost.** Very large footers are read one at a time.

**Test.** `tests/test_coordinator_memory.py::test_large_footers_cannot_fill_the_coordinator`.

**Found by** the outside review of 5eb2023.
