# Every store and the coordinator come back empty, and a new cluster is served for good

Lost data. Fixed.

**How it showed.** A new, empty cluster acknowledged writes while the worker that remembered the old one was starting. After one
`CREATE TABLE` that worker was refused.

**Cause.** Empty stores were taken for new after 0.5 s, and a worker was believed only while there was no table.

**Fix.** Only `crossdock init` creates a cluster. A first start and a start in which every node in reach has lost its disk look the same to each node, so only an operator can tell them apart.
Earlier fixes waited for the first worker, then half a second more, then 12 s, and had a young cluster give way to an older one for a day. A worker that was later than that defeated each.

**Cost.** Every installation script gains one line.

**Test.** `tests/test_old_disks.py::test_emptied_stores_are_not_served_however_late_the_only_witness_is`, and the test after it.

**Found by** the outside review of 5eb2023.
