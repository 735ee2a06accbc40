# A job that crashed as it committed leaves a manifest that no erasure removes

Failed erasure (h1d). Fixed.

**How it showed.** After `DELETE` and `expire_versions(t, 1)`, the first try's manifest still had the erased value as a bound.

**Cause.** The successor committed from the folder that it had inherited. The sweeper takes only files of rows from a committed folder, since it cannot tell one try's metadata from another's.

**Fix.** A commit never puts its metadata into an inherited folder. The sweeper takes all metadata from a committed folder whose manifests lie elsewhere. That also catches what a paused predecessor writes later,
which emptying the folder at the takeover would have missed. The root's format is the same.

**Cost.** One more change of the root for a write that goes on after a failover. What an earlier build has left stays until the table is dropped.

**Test.** `tests/test_erasure_beside_writes.py::test_a_job_that_crashed_as_it_committed_leaves_no_bounds_behind`

**Found by** the outside test of jobs and maintenance at b27f5502.
