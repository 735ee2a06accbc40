# With `--standby`, a damaged root keeps the lease's former holder from starting

Hang. Fixed.

**How it showed.** Both coordinators died just after a commit, and the first store's root was damaged. The former holder came back alone, and never took the lease, although the root's copy was whole.

**Cause.** It remembered a later commit than the lease, and asked the first store's root which was right. That failed at every look, before the lease could be seen to expire.

**Fix.** A damaged root proves nothing there, and the lease expires as usual. The takeover reads the copy, and checks it against what the nodes remember.

**Test.** `tests/test_damage.py::test_a_former_holder_of_the_lease_takes_over_from_a_damaged_root`

**Found by** a tester of an earlier fix.
