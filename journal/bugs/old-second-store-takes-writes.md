# A second store with an old disk acknowledges writes before anyone has checked it

Lost data. Fixed.

**How it showed.** Writes that waited for a store went to its old disk and were acknowledged. The coordinator then asked for the latest
disk, which lost 10 of 12 of them.

**Cause.** A commit asked only the first store. The other stores' marks were checked once a second, apart from the commits.

**Fix.** A commit that adds files raises every store's mark before it swaps the root, and refuses a mark that is lower than it left it.

**Cost.** With several stores, such a commit reads and writes a small object on each, and so needs all of them.

**Test.** `tests/test_catching_up.py::test_disks_that_go_back_at_random_under_writes_and_failovers_lose_nothing`

**Found by** the outside review of 5eb2023.
