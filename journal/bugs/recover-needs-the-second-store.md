# `recover` does not end the stop of reads while the second store is away

Hang. `recover` now ends it.

**How it showed.** With the second store away and most workers replaced, reads and logins waited, and so did `recover`.

**Cause.** The list of workers changes only by a commit, which needs that store. The command waited for every store.

**Fix.** After 10 s the command does without the second store. The leader then counts its quorum among the listed names that are connected, with their present processes.
A successor needs over half of all the names, so it still cannot miss half of these. Each word is applied once, and vouches for no disk.

**What is left.** The stop itself needs a root on a majority of stores. `tests/known_issues/test_outages.py` shows it.

**Cost.** A `recover` for a start must be run again if the second store was not up. While that store is away, the coordinator reads one more small object four times a second.

**Test.** `tests/test_witnesses.py::test_recover_lets_reads_go_on_without_the_second_store_after_most_workers_are_replaced`.

**Found by** the outside review of known issues at a3f88f76.
