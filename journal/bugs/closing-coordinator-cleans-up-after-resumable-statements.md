# A coordinator that is closing deletes what its statements need to be resumed

Broken promise. Fixed.

**Who found it.** The outside check of recorded requests at a3f88f76 (pr1, pr2).

**How it showed.** After SIGTERM or a handover, a write's error said how to resume it, and that gave 42704. After a replaced coordinator woke from a pause, a resumed read gave XX001 for a missing metadata file.

**Cause.** Failing the statements dropped their pins and their writers, while the cleaners went on.

**Fix.** Before it fails any statement, the coordinator keeps every version that is held. From then on, a write that a successor may know of stays open when it is dropped,
unless its own statement goes on to commit.

Stopping all cleaners was the first idea. But a commit must still close its statement's other folders, and an orderly stop must finish the deletions of dropped tables.

**Cost.** An interrupted write's files stay for up to 45 s under the next coordinator.

**Test.** The tests of a replaced coordinator, a shutdown and a handover in tests/test_resuming.py.
