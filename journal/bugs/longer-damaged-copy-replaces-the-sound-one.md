# A longer, damaged copy replaces the sound one

Lost data. Fixed.

**How it showed.** After a move of a store, both copies of a file were zeros.

**Cause.** Catching up took the longer copy for the whole one.

**Fix.** A copy that passes its checksums is kept, and the file goes to repair. A reusable name on a store that is behind is still replaced unchecked, since it may hold an earlier file.

**Cost.** One more lookup for each copy, and a full read where lengths differ.

**Test.** `tests/test_store_upkeep.py::test_a_damaged_copy_never_replaces_the_sound_one`.

**Found by** the outside test of backups at a3f88f76.
