# A job's `REFRESH` is its own rival

Broken promise (k4d), a regression of 34ed9a96. Fixed.

**How it showed.** A job that refreshed a view added a version, though no table had changed.

**Cause.** [Every job that has pinned the view](resumed-refresh-undoes-a-later-one.md) counted as a rival, the refreshing one too.

**Fix.** A job's statement knows the key of its own pins, and leaves them out. It costs nothing.

**Test.** `test_a_job_obeys_result_cache_off` in `tests/test_job_settings.py`, which now runs with the cache on too.

**Found by** the outside test of that fix.
