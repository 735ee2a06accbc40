# After a backup is copied over the store, the audit trail hides new rows

Lost data. Fixed.

**How it showed.** A backup was put back without deleting later files, and started with new nodes. The next statements were missing from `system.audit`, which showed those that had been given up in their place.

**Cause.** With no node to remember it, an epoch is used again. Files of the trail with the same epoch and numbers were taken for one batch and its merged copy, so one was skipped, and later deleted.

**Fix.** Files are compared only if the random number in their names, which each coordinator draws once, is the same too.

**Test.** `tests/test_watching.py::test_the_trail_has_both_histories_after_a_backup_was_copied_over_the_store`

**Found by** a tester of the operator's tools.
