# A join's runtime filter copies a shared string for every row

Broken promise. Fixed.

**How it showed.** In the randomised run, a join on lists whose 3,333 rows share a string of 30 kB restarted a worker of 256 MiB.

**Cause.** A scan's batch is cut up by its real size only after its filters. A runtime filter encodes nested keys to hash them, which copies a
dictionary's string for each row.

**Fix.** The filter hashes such keys in parts.

**Test.** `tests/test_random_shapes.py`, seed 1027.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
