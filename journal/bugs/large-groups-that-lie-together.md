# An aggregation whose large groups lie together restarts a worker

Broken promise. Fixed.

**How it showed.** In the random test of uneven data, `max_by` of lists restarted a worker of 256 MiB. No value had more than 800
kB.

**Cause.** Groups were emitted in batches that were sized by the average group.

**Fix.** Each function that holds strings or lists says what a range of its groups takes, and the batch is halved until it fits.

**Test.** `tests/test_random_shapes.py`, with seed 30.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
