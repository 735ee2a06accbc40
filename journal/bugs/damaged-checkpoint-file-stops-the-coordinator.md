# One damaged byte in a worker's checkpoint stops the coordinator

Crash. Partly fixed.

**How it showed.** The coordinator exited, and said that its store had gone back.

**Cause.** `cluster-id` had no checksum, so damage named a commit that never happened.

**Fix.** The file has a CRC-32, and a damaged one counts as empty. A drill's worker still stops the live coordinator, and the checkpoint in the lease has no checksum.

**Cost.** An earlier version's file is unchecked until it is next written.

**Test.** `tests/test_store_upkeep.py::test_one_damaged_byte_on_a_worker_does_not_stop_the_cluster`.

**Found by** the outside test of backups at a3f88f76.
