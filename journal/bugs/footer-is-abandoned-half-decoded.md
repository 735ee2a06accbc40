# A footer that is too large to decode costs the coordinator its memory

Crash. Fixed.

**How it showed.** With `--client-memory 512MiB`, a query on a Parquet file of 25 MB with a million column chunks got 53200, but only from
[the allocator](coordinator-has-no-backstop.md). Half a gigabyte was lost, and a second such query made the coordinator restart.

**Cause.** A footer's decoded size was estimated to let large ones take turns, but never compared with what one step may allocate.
The estimate also left out histograms, whose items grow from one byte to eight, and the copy that is made if a file says that it has no rows.

**Fix.** The estimate counts both, and planning refuses a footer that would not fit before it decodes any of it.

**Cost.** A footer is refused from two thirds of that limit on, which is some 700,000 column chunks on the smallest coordinator.

**Test.** `tests/test_coordinator_memory.py::test_a_footer_that_is_too_large_to_decode_is_refused_before_that_begins`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
