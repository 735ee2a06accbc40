# A commit names files that its bucket has lost

Lost data. Fixed.

**How it showed.** A bucket was put back during a transaction. `COMMIT` succeeded, and after a restart the whole table gave XX001.

**Cause.** [The check that new files exist](commit-names-files-that-the-store-lost.md) was skipped on a single bucket, which was trusted never to go back.

**Fix.** The exception is gone. A bucket can still lose a file between the check and the swap of the root, as it can at any time afterwards:
S3 has no condition that spans two objects.

**Cost.** One `HEAD` for each new file, 32 at a time, so at least one more round trip in each commit.

**Test.** `tests/test_bucket_restores.py::test_a_commit_is_refused_if_the_bucket_has_lost_its_files`.

**Found by** the outside review of the known issues at a3f88f76.
