# A long path into deep JSON cannot be cancelled

Hang. Fixed.

**How it showed.** `#>` on a value of 1 MB computed for minutes after its cancel, or restarted its worker.

**Cause.** Each step of a path reads the rest of the value, and none checked for a stop.

**Fix.** Each step checks.

**Test.** `tests/test_coordinator_memory.py::test_a_cancel_reaches_a_long_path_into_deep_json`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
