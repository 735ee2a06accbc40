# A restored job overwrites a later export if the clock is ahead

Lost data outside the cluster. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (j3h). The coordinator's clock was two minutes ahead and every volume went back. The job replaced a later report with its own.

**Cause.** The file's date, by its own machine's clock, was compared with the time of submission by the coordinator's. A clock that was behind failed sound jobs for the same reason.

**Fix.** `SUBMIT JOB` stores the file's size and date in the job's record, and the job compares those for equality. A margin for skew would have failed more sound jobs, and still have had a limit.

**Cost.** One request at submission, of up to 5 s. If the destination is away then, the job is accepted, and goes by the clock as the jobs of earlier builds do.

**Test.** The two tests of wrong clocks in `tests/test_jobs_in_backups.py`.
