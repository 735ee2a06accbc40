# A drill that names one live store takes over the live cluster

Lost data. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (j3a). The live coordinator exited, and the drill's `DROP TABLE` destroyed the live table.

**Cause.** A copy has its original's mark and identity, so it passed for an old disk at a new address, and was caught up.

**Fix.** Each takeover records its stores' addresses among the root's values, where a3f88f76 passes over them. The next takeover, and `crossdock recover`, ask each recorded address that their own list lacks.
If another process answers there with the mark of the same place, the listed store is a copy. A list with both a copy and an original is refused. Incarnations are compared, so a second name for one store is no copy.
Refusing every changed address was no option, since a store may move.

**Cost.** A start with a changed address waits up to 3 s for the old one. A store must be stopped before its copy replaces it.
A drill that cannot reach any of the live stores that it has replaced still looks like a move.

**Test.** `test_a_drill_that_names_one_live_store_is_refused` and the test after it, in `tests/test_drills.py`.
