# A second lookup by id reads everything again if the cache's disk is slow

Broken promise. Fixed.

**How it showed.** A test read 333,340 rows where it allows 250,000, now and then. The answers were right.

**Cause.** A scan's Bloom filters were queued for the cache's disk behind its data blocks. They could not be found until they were
written, and were dropped if the queue was full.

**Fix.** They wait in a map of their own, where lookups find them. They are written first, and a quarter of the queue's bytes is
kept for them.

**Cost.** Data blocks may fill only three quarters of the queue.

**Test.** `tests/test_table_cache.py::test_lookups_by_unsorted_ids_get_cheap_and_the_heavier_mix_is_exact`, which now runs on a
slow disk

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
