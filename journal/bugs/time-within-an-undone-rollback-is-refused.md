# A time between a rollback and its undoing is refused

Broken promise. Fixed.

**How it showed.** A table was put back to a tag, and later forward again. A time in between got 42704, though its version was kept.

**Cause.** Versions between two neighbours of the log had expired, which was taken for a hole in the log.

**Fix.** That proves nothing if both already existed when the first became current.

**Test.** `tests/test_iceberg.py::test_a_time_between_a_rollback_and_its_undoing_has_a_version`

**Found by** a tester of the operator's tools.
