# A store's clock that is far ahead for a moment erases the audit trail

Lost data. Fixed.

**How it showed.** One batch was written while a store's clock was 100 days ahead. The next clean-up deleted every other file of the
trail.

**Cause.** The latest time of any file was taken for the present.

**Fix.** The present is the earliest of the time of this coordinator's own last file, its clock, and its clock at the start plus the
time since. Files expire only in the order in which they were written, so one that was dated too early stays too.

**Test.** `tests/test_clocks.py::test_a_stores_clock_that_was_wrong_for_a_moment_deletes_no_audit_trail`

**Found by** the outside review of 5eb2023.
