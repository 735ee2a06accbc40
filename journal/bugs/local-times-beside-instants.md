# Parquet files with and without a time zone can be queried together, but not loaded

Broken promise (fi5). Fixed.

**How it showed.** A query read the local times in the session's zone, in silence. A load refused the same folder.

**Cause.** Any timestamp without a zone could become an instant, for the sake of Spark's 96-bit ones.

**Fix.** The load was right, since the zone is a guess. A query now refuses such a column too, unless it is declared.

**Cost.** Such a folder needs `columns`.

**Test.** `tests/test_unusual_files.py::test_times_with_and_without_a_zone_are_read_together_only_if_declared`

**Found by** the outside test of files at a3f88f76.
