# A store's disk is the only copy, and a store that comes back empty does not catch up

Lost data. Fixed.

**How it showed.** One store of three came back with an empty disk. The coordinator would not start, and that disk's files were gone
for good.

**Cause.** Each object had one store, and the marks could only refuse.

**Fix.** With several stores, each file of a table or of the audit trail is written to its home and to the next store, and the root is
copied to the second store before a commit is acknowledged. The first store alone still decides races, so there is no voting. A
coordinator that finds a store old or empty restarts itself. At a takeover it takes the copy of the root if the first store's lacks it,
and copies the missing files before it answers. Repairing while serving was not tried: a new epoch ends every unfinished write, so no
write races with the copying. With one store there is no second disk, and no fix is possible. Its old or empty disk is refused.

**Cost.** Tables take twice the space, and twice the traffic to write. A lone load's second copies pass through the coordinator.
Every commit needs the first two stores. One that adds files needed all, until [a third place](../one-lost-store.md) was added. Statements in flight fail when a store is found to be
behind, and nothing is served until it has caught up. The first start of an existing cluster copies all its files once.
On two stores, with debug builds on one overloaded machine, the median `INSERT` of one row went from 55 ms to 134 ms.

**Test.** `tests/test_catching_up.py::test_every_store_in_turn_may_lose_its_disk`, and the rest of that file.

**Found by** the outside review of 5eb2023.
