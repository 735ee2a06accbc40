# `SUBMIT JOB` runs out of time while its destination is silent

Wrong refusal, a regression of ee9201c8. Fixed.

**Found** by the outside test of the fixes up to bd3c2388 (k6e). With a `statement_timeout` under 5 s it gave 57014, and there was no job.

**Cause.** The look at the destination could take 5 s, whatever time the statement had.

**Fix.** It takes at most half of the time that the setting and the user's limit leave.

**Cost.** Under a short limit, a job with a slow destination goes by the clock sooner.

**Test.** `test_a_job_is_accepted_within_a_short_timeout_while_its_destination_is_silent` in `tests/test_jobs_in_backups.py`.
