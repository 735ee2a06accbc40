# Every store and the coordinator come back empty, and a new cluster is served for good

Lost data. Partly fixed.

**How it showed.** A new, empty cluster acknowledged writes while the worker that remembered the old one was starting. After one
`CREATE TABLE` that worker was refused.

**Cause.** Empty stores were taken for new after 0.5 s, and a worker was believed only while there was no table.

**Fix.** Nothing is written to empty stores until a worker has been heard or `--witness-seconds` have passed. A cluster that no worker
has ever joined gives way to any that a worker remembers. What is left: if some workers come back empty too, and one of those is heard
first, nothing tells that start from a new cluster's. Only a separate command to found a cluster could.

**Cost.** A new cluster that has no worker starts 12 s later, unless it is given `--witness-seconds 0`, as `up` and `demo` do.

**Test.** `tests/test_old_disks.py::test_empty_stores_are_not_taken_for_new_before_a_worker_is_heard`, and the test after it. What is
left is in `tests/known_issues/test_disks.py`.
