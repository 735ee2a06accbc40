# Every store and the coordinator come back empty, and a new cluster is served for good

Lost data. Partly fixed.

**How it showed.** A new, empty cluster acknowledged writes while the worker that remembered the old one was starting. After one
`CREATE TABLE` that worker was refused.

**Cause.** Empty stores were taken for new after 0.5 s, and a worker was believed only while there was no table.

**Fix.** Founding is a decision, and `--empty-stores` lets the operator make it. With `refuse`, or without `CROSSDOCK_PASSWORD`, a coordinator
never founds a cluster, which closes the bug. By default, nothing is written to empty stores until `--witness-seconds` have passed, and any worker that
remembers a cluster stops the start. Two earlier fixes ended that wait at the first worker, and then half a second after it. Both failed, since that
worker may have lost its disk too.

A cluster's id says at which stores' addresses it was founded. In its first day it gives way to a worker or a standby that remembers another cluster at
those addresses. That once went by the founders' clocks, so a wrong one reversed it. Now the day is counted in hours served, and the clocks
only break a tie: they excuse a worker that was once ours, and so may have joined the other cluster later.

**What cannot be fixed.** With the default, a witness that is later than the limit. Take two runs: a first start, and a start in which every node that can be
reached has lost its disk. Each of those nodes has the same options, the same empty folder and the same messages in both, so it must act alike in both. The first must
end in a cluster, since nodes are promised to start with no step before them, and so the second does too. Waiting for a first worker, or refusing writes until one comes, does not help: one that has lost its disk looks like a new one, and a new cluster must take writes
without any. Unlike an old root, empty stores list nobody to wait for, and a node may write nothing outside its folder. Only something that outlasts the disks can tell them
apart, and that is the operator's option. A default of `refuse` would break every script that starts a new cluster.

**Cost.** A first start takes 12 s longer, unless it is given `--empty-stores found` or `--witness-seconds 0`, as by `up` and `demo`. The root has a
new member during a cluster's first day. In that day, a worker of an accidental cluster that comes back at a new address stops the true one until its folder is emptied.

**Test.** `tests/test_old_disks.py::test_empty_stores_are_not_taken_for_new_before_a_worker_that_remembers_is_heard`, and the five tests after it.
What is left is in `tests/known_issues/test_disks.py`.

**Found by** the outside review of 5eb2023.
