# A store that has lost its identity file names no remedy

Unclear error. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (a sighting without an id). An empty file stopped the store, and without the file it said that the folder had never held one.

**Cause.** The messages gave only the reason.

**Fix.** Both say what to do. Any number serves, since the store's mark says whose it is. The store chooses none by itself, because that file is its only proof that the folder is not somebody else's.

**Cost.** None.

**Test.** `test_a_store_that_has_lost_its_identity_names_the_remedy` in `tests/test_store_upkeep.py`.
