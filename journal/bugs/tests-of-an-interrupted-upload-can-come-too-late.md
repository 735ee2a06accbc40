# The tests of an interrupted upload can come too late

Broken promise. Fixed.

**How it showed.** With a delay before the fault, the upload had already been completed, and the test found none to look at.

**Cause.** Two tests looked for a first part between their writes, and only then cut the link or killed the coordinator. The upload was over 100 to 400 ms later.

**Fix.** The relay cuts itself before it passes on the answer to the first part, so the upload cannot be completed.

**Test.** `tests/test_store.py::test_a_large_copy_outlasts_a_cut_between_the_coordinator_and_a_store_that_others_reach`, and the test after it.

**Found by** a developer, with random delays between the steps of the tests.
