# The audit trail's cleaner deletes another program's files

Lost data. Fixed.

**How it showed.** Files such as `history/prices/2025-02-15-00.parquet` vanished from a shared bucket.

**Cause.** Any name of four numbers, at any depth, passed for ours.

**Fix.** A path must be exactly one that we write, with a random part of at least 2^32. `init` refuses files under any folder that is cleaned.

**Cost.** An earlier coordinator's files are passed over with a chance of 1 in 2^32.

**Test.** `tests/test_store_upkeep.py::test_a_cluster_deletes_no_file_of_another_program_in_its_bucket`.

**Found by** the outside test of backups at a3f88f76.
