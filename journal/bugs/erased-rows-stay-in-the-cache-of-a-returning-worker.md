# Erased rows stay in the cache of a worker that was away

Broken promise. Fixed.

**How it showed.** A worker was away during an erasure and a restart of the coordinator. The erased file's entries stayed in its cache (kn29).

**Cause.** Workers learned of deletions only from a log in the coordinator's memory, which has the latest 65,536.

**Fix.** A worker that has served before, or that falls behind the log, is told which of the tables' files exist, and drops the others. The tag of a file outside the tables says so, and its entries stay.

**Cost.** One listing of `tables/` whenever workers rejoin, which those that join together share. After the upgrade, files outside the tables are cached anew.

**Other options.** To empty the cache at each new coordinator would make every failover cold. A durable position in the log would need a commit before each deletion, which a full store refuses.

**What is left.** Automatic expiry rewrites no file, so only `expire_versions` erases a deleted row whose file is still in use.

**Test.** `tests/test_table_cache.py::test_erased_rows_leave_the_cache_of_a_worker_that_was_away`

**Found by** the outside review of a3f88f76.
