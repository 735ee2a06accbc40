# A damaged copy without checksums is served beside one with late checksums

Wrong answer. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (j3j). Both stores had lost the checksums of another tool's file, and only one had taken them again. The other's damaged copy was read.

**Cause.** A reader compares two copies by their fingerprints, and one had none yet.

**Fix.** A store that is asked for the fingerprint of such a file takes its checksums at once. A copy that still has none, as when it is cut short, gives way to one that has any.
That preference alone would not do, since the late checksums may be those of the damaged copy.

**Cost.** The first read of such a file waits until the store has read all of it. If neither file system has extended attributes, nothing is compared.

**Test.** `test_no_damaged_copy_is_served_while_one_store_has_yet_to_take_checksums` in `tests/test_sound_copies.py`.
