# A restart fails a job whose table of format 1 was empty

Failed job (k4c), a regression of cd3d9a14. Fixed.

**How it showed.** A job was to insert into an empty attached table. Another writer appended, the cluster restarted, and the job got 58030.

**Cause.** The chain of parents had to hold a snapshot from before the job, and this table had none.

**Fix.** The chain may also end at the table's first snapshot. A missing parent is no proof of that, since an expiry may clear the link.
So that snapshot must also have added all of its files, and the log of metadata must show no change between the submission and it.

**Cost.** The job still fails if the table was altered in between, or its catalog keeps no such log.

**Test.** In `tests/test_jobs_in_backups.py`, `test_a_job_goes_on_though_its_table_got_its_first_snapshot_meanwhile` and the one after it.

**Found by** the outside test of that fix.
