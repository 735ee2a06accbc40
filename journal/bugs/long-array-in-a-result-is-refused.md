# An array of over 48 MiB in a result is refused

Broken promise. Fixed.

**How it showed.** The query got 53200, however much memory the nodes had.

**Cause.** The coordinator's reader of results had a fixed share, which also sized its buffers.

**Fix.** Its buffers have a size of their own, and one row may take an eighth of `--client-memory`.

**Test.** `tests/test_coordinator_memory.py::test_a_result_may_hold_a_very_long_array`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
