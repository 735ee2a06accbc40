# A restart fails a job whose table once had a branch

Failed job, a regression of dce92e0e. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (j3i). A branch with the table's newest snapshot had expired before the submission. After a restart of the cluster the job got 58030.

**Cause.** The search for gaps in the sequence numbers began at the newest earlier snapshot that survived, so it found gaps from before the submission.

**Fix.** `SUBMIT JOB` stores the table's last sequence number, and the search begins there. For format 1 it stores the date of the newest snapshot.

**Cost.** That of [the same note for a file](job-judges-its-destination-by-the-clock.md).

**Test.** `test_a_job_outlasts_a_restart_though_its_table_once_had_a_branch` in `tests/test_jobs_in_backups.py`.
