# After a store goes back, the audit trail keeps only one copy

Lost data. Fixed.

**How it showed.** One of two stores came back with an older disk that lacked no table file. The files of the trail that it lacked were
not copied to it until the next takeover, so the loss of the other disk would have taken them.

**Cause.** The trail is written without commits, so no mark shows that a store lacks some of it.

**Fix.** The copies of the trail are compared whenever a store is seen to have restarted.

**Test.** `tests/test_catching_up.py::test_the_audit_trail_is_copied_back_to_a_store_that_lacks_no_table_file`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
