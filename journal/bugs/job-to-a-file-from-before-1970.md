# A job cannot replace a file that is dated before 1970

Internal error. Fixed.

**Found** by the outside test of the fixes up to bd3c2388. `SUBMIT JOB` gave XX000, "cannot encode a job".

**Cause.** A job's record has the date of the file that it replaces, in a form that has no negative numbers.

**Fix.** Such a date is noted as the start of 1970. The stored form stays, and any later write still changes the date.

**Cost.** Two files of one size that are both dated before 1970 look alike.

**Test.** `test_a_job_replaces_a_file_that_is_dated_before_1970` in `tests/test_jobs_in_backups.py`.
