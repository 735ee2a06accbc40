# One damaged byte in a worker's checkpoint stops the coordinator

Crash. Fixed.

**How it showed.** The coordinator exited, and said that its store had gone back.

**Cause.** `cluster-id` had no checksum, so damage named a commit that never happened.

**Fix.** The file has a CRC-32, and a damaged one counts as empty. The checkpoint in the standbys' lease has a hash too.

**Cost.** An earlier version's file is unchecked until it is next written.

**Test.** `tests/test_store_upkeep.py::test_one_damaged_byte_on_a_worker_does_not_stop_the_cluster`, and `test_a_damaged_checkpoint_in_the_lease_is_not_believed` there.

**Found by** the outside test of backups at a3f88f76.
