# A longer, damaged copy replaces the sound one

Lost data. Fixed.

**How it showed.** After a move of a store, both copies of a file were zeros.

**Cause.** Catching up took the longer copy for the whole one. It also wrote over an old disk's files of other tools, and deleted third copies, without reading the copies that stayed.

**Fix.** One module, `soundness`, reads a copy and ranks it. Catching up, repair and the deletion of surplus copies all ask it: see [the list of proofs](../deleting-on-proof.md).

The outside test of disks at b99f07cc showed it again, with another tool's file on a store that was moved without attributes. The sound copy was a prefix of the lengthened one, and so seemed cut short.
Of two such copies, the one that ends as its format demands now replaces the other. The test is `test_a_copy_that_has_lost_its_checksums_and_its_length_does_not_replace_the_sound_one`.

**Cost.** One more lookup for each copy, a full read of both where they differ, and a full read of both holders' copies before a third is deleted.

**Test.** `tests/test_store_upkeep.py::test_a_damaged_copy_never_replaces_the_sound_one`, and in `tests/test_sound_copies.py` those of an old disk and of a third copy.

**Found by** the outside test of backups at a3f88f76.
