# A test of the cache's hit rate fails on a busy machine

Broken promise. Fixed.

**How it showed.** The test of `bench remote-mix` required a hit rate above 0.5, and got 0.49 and 0.34. The answers were right.

**Cause.** The test was wrong. When the workers that hold a file are busy, the scheduler sends its tasks to another, which fetches it
too. The mix needs 12 MB from the store and reads about 20 MB from caches. On three workers with empty caches the rate was 0.52 to 0.56,
and if each of them fetches everything it is 0.35.

**Fix.** The same runs must meet the same bound on one worker, where nothing can spread and the rate was 0.62 to 0.69, even with three
clusters on one core. The figure must also agree
with `system.queries`. The scheduler's own tests, whose clock is simulated, check where tasks go.

**Test.** `tests/test_local_cluster.py::test_most_of_what_the_heavier_mix_reads_comes_from_the_cache`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
