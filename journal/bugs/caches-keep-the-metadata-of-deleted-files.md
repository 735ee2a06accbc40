# The coordinator kept the metadata of deleted files

Leak (the rest of kn34). Fixed.

**How it showed.** In a soak with four small writes a second, the coordinator grew by 50 MiB a minute, to 1.7 GiB, though the tables kept 200 rows and 10 versions.

**Cause.** Nothing told the catalog's caches of a deletion, so they filled to their limits with expired versions, dropped tables and writes that were rolled back.

**Fix.** Deletions are noted, and every 2 s their entries leave all of the catalog's caches. After 20 minutes the coordinator then has under 500 MiB, where it had 1.5 GiB.

**Cost.** While files are being deleted, one pass over the caches' keys every 2 s.

**Test.** `no_cache_keeps_anything_of_a_dropped_table`, and `benchmarks/soak.py`.

**Found by** our own soak.
