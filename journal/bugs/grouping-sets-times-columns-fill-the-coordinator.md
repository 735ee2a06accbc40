# Grouping sets times their columns fill the coordinator

Crash. Fixed.

**How it showed.** `ROLLUP` of 2,000 keys, or `CUBE` of 12 with 1,000 sums, took over 512 MiB in one step of planning.

**Cause.** Each set has a value for each key and each aggregate. Sets and columns were limited, but not their product, and nothing was charged until all were made.

**Fix.** Sets times keys may be at most 300,000 (54001). The rest is charged set by set.

**Test.** `tests/test_coordinator_memory.py::test_grouping_sets_times_their_columns_cannot_fill_the_coordinator`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
