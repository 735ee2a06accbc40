# Erased rows stay in the cache of a worker that was away

Broken promise. Fixed.

**How it showed.** A worker was away during an erasure and a restart of the coordinator. The erased file's entries stayed in its cache (kn29).

**Cause.** Workers learned of deletions only from a log in the coordinator's memory, which has the latest 65,536.

**Fix.** A worker that has served before, or that falls behind the log, is told which of the tables' files exist, and drops the others. The tag of a file outside the tables says so, and its entries stay.

**Cost.** One listing of `tables/` whenever workers rejoin, which those that join together share. After the upgrade, files outside the tables are cached anew.

**Other options.** To empty the cache at each new coordinator would make every failover cold. A durable position in the log would need a commit before each deletion, which a full store refuses.

**Automatic expiry** rewrote no file, so a deleted row could stay for ever in a file that was still in use. Maintenance now rewrites an idle table's file once the oldest version has deleted one of its rows.
That costs a rewrite for as little as one row, in tables that keep few versions. A tag on an earlier version holds it off, and keeps the file anyway. `tests/test_expiry.py::test_a_deleted_row_leaves_its_file_once_its_last_version_has_expired_by_itself` shows it.

**Test.** `tests/test_table_cache.py::test_erased_rows_leave_the_cache_of_a_worker_that_was_away`

**Found by** the outside review of a3f88f76.
