# A store's short outage fails a write, for a file that it does not need

Needless failure. Fixed.

**How it showed.** Of the inserts during a store's restart, about 2% failed with "store 1 has lost", naming an outline.

**Cause.** An outline is a cache, so its write gives up at once on a store that is away. The commit still required it among its new files.

**Fix.** A commit does not look for outlines.

**Test.** `tests/test_store_faults.py::test_a_write_does_not_fail_for_an_outline_that_an_outage_kept_from_being_saved`

**Found by** the check of the promises, with seed 52712.
