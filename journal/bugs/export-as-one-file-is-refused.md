# `COPY TO` one Parquet file is refused although there is room

Broken promise. Fixed.

**How it showed.** The random test of uneven data got 53200 for a table of lists, "a task has too little memory to write these
rows as one file".

**Cause.** A writer that was short of memory ended its file and began another. The task then succeeded, so it was never tried with
more memory, and the export failed at its end.

**Fix.** A writer of one file only ends row groups. If that is not enough, it runs out of memory like any operator, and is tried
again with more.

**Test.** `tests/test_random_shapes.py`, with seed 13.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
