# A query that ends just as one of several stores is found empty tells its client to mend that store

Broken promise. Fixed.

**How it showed.** Once in the randomised test of old disks (`SEED=28011`, `DISK_ROUNDS=25`, three stores), a `SELECT` that had its one row failed with F0000, and a hint to give the store its disk. It should get 57P01, since the cluster catches up by itself.

**Cause.** Errors were put in clients' terms only while a step of the statement was awaited. One that came between the last step and the end was passed on as it was.

**Fix.** The end of a statement does the same.

**Test.** `tests/test_catching_up.py::test_disks_that_go_back_at_random_under_writes_and_failovers_lose_nothing`, which meets that moment only by chance.

**Found by** a developer, with a randomised test.
