# One full store of several keeps the coordinator from starting

Crash. Fixed.

**How it showed.** A batch of the audit trail reached one store and not its full neighbour. Every later start failed as it copied that
file, so no table could be dropped to make room.

**Cause.** A takeover took any failure to copy the trail as final.

**Fix.** A full disk is logged there, and the start goes on. The copy is made after the next restart of a store or the coordinator.

**Test.** `tests/test_store_faults.py::test_a_coordinator_starts_though_a_full_store_lacks_a_file_of_the_audit_trail`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
