# Versions that first differ after the sample are read as one number

Wrong answer. Open.

**How it showed.** A CSV column has only values such as `2.5` in its sample, and `1.1` and `1.10` far apart after it. A query in place counts those two as one. A load, which infers from every row, makes the column text.

**Cause.** The column is a double by its sample. A scan compares a value's spelling with the sample's and with those in its own batch, but tasks share nothing.

**What was tried.** Taking any trailing zero for a version made text of prices such as `9.5` beside `9.20`, which is the far commoner file ([one reader of files](../one-reader-of-files.md)).

**Test.** `tests/known_issues/test_formats.py`
