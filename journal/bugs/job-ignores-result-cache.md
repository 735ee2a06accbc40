# A job ignores `result_cache = off`

Broken promise (h1f). Fixed.

**How it showed.** A job's `REFRESH MATERIALIZED VIEW` recomputed nothing, though its submitter had turned reuse off.

**Cause.** One list of settings served to store a statement and to recognise one that is sent again. `result_cache` was left out for the sake of the second.

**Fix.** It is stored with jobs and resumable statements, and left out only of their digest.

**Cost.** None.

**Test.** `tests/test_job_settings.py`.

**Found by** the outside test of jobs at b27f5502.
