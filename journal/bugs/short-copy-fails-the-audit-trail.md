# A copy that was cut short fails `system.audit`

Needless failure. Fixed.

**How it showed.** The query failed with 22P04, though the other store had a sound copy.

**Cause.** A listing gave the size of the copy that was changed last.

**Fix.** For the audit trail, whose files never change, it gives the greater size.

**Cost.** A copy that damage has made longer still fails the query.

**Test.** `tests/test_sound_copies.py::test_a_copy_of_the_audit_trail_that_was_cut_short_is_passed_over`.

**Found by** the outside test of disks and operators' mistakes at b27f5502.
