# Lists of a dictionary's strings restart a worker

Broken promise. Fixed.

**How it showed.** In the random test of uneven data, `SELECT DISTINCT` over lists of text from pyarrow restarted a worker of 256
MiB.

**Cause.** A scan sizes batches by what is stored. Strings from a dictionary are shared there, and an operator that copies them
needs far more.

**Fix.** A scan's batches are cut up if they would take over 4 MiB with nothing shared.

**Test.** `tests/test_random_shapes.py`, with seed 5.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
