# Every store and the coordinator come back empty, and a new cluster is served for good

Lost data. Partly fixed.

**How it showed.** A new, empty cluster acknowledged writes while the worker that remembered the old one was starting. After one
`CREATE TABLE` that worker was refused.

**Cause.** Empty stores were taken for new after 0.5 s, and a worker was believed only while there was no table.

**Fix.** Nothing is written to empty stores until a worker has been heard or `--witness-seconds` have passed. A cluster that no worker
has ever joined gives way to any that a worker remembers. A worker that remembers nothing may have lost its disk too,
so the others get half a second more. A cluster's id now says when and at which stores' addresses it was founded. In its first day it
gives way to any worker or standby that remembers an earlier cluster at those addresses, whatever it has committed since.

What is left: if some workers come back empty too, and all that remember are away, the new cluster is served until one connects.
Nothing tells that start from a real first one. Waiting out `--witness-seconds` would slow every first start, and only move the limit.
Only a separate command to found a cluster could close it. Which cluster is the earlier is judged by the founders' clocks. If the new one's
was set back to before the old one's founding, it does not give way, and its workers stop the old one if that is under a day old.

**Cost.** A new cluster that has no worker starts 12 s later, unless it is given `--witness-seconds 0`, as `up` and `demo` do. Any other
starts half a second later.

**Test.** `tests/test_old_disks.py::test_empty_stores_are_not_taken_for_new_before_a_worker_is_heard`, and the two tests after it. What is
left is in `tests/known_issues/test_disks.py`.
