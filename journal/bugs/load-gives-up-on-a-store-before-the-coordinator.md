# A load fails if it cannot send to a store directly, though the coordinator could

Broken promise. Fixed.

**How it showed.** `crossdock load` tried one signed URL, and then sent its files to the stores. If a store then could not be reached from the client's machine, or was
away for a minute, the load failed. Writes are promised two minutes.

**Cause.** Only a 403 sent a file through the coordinator instead.

**Fix.** So does any other refusal but a full store, and 10 s of failures.

**Cost.** The rest of such a load passes through the coordinator.

**Test.** `tests/test_store_faults.py::test_a_load_goes_through_the_coordinator_if_it_cannot_reach_a_store`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
