# A filter that keeps only the long rows restarts a worker

Broken promise. Fixed.

**How it showed.** One row in 400 had an array of 800 kB. A join that kept just those rows restarted a worker of 256 MiB.

**Cause.** A scan gathers what a selective filter leaves of each batch until that is half a batch's rows, whatever their size.

**Fix.** It also stops at a batch's bytes.

**Test.** `tests/test_wide_and_uneven.py::test_a_filter_that_keeps_only_the_long_rows_gives_them_a_few_at_a_time`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
