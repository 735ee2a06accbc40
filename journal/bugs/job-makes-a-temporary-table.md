# A job that creates a table succeeds, and leaves none

Wrong answer (h1h). Fixed.

**How it showed.** With `search_path = pg_temp, public`, a job's `CREATE TABLE AS` succeeded. The table went with the job's session.

**Cause.** The check of a job looked only at its text.

**Fix.** It asks where the name would be placed, at the submission and again at each run, since a schema of the path may have been dropped in between.

**Cost.** None.

**Test.** `tests/test_job_settings.py`.

**Found by** the outside test of jobs at b27f5502.
