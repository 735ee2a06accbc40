# Columns and members of unsampled files vanish under `*`

Wrong answer, and lost values in a copy. Fixed.

**How it showed.** One of 300 files had a further column, or a further member in a struct. `SELECT *` left it out, though it showed it if that file was sampled.

**Cause.** Only the reader of JSON refused what the sample lacked.

**Fix.** CSV and Parquet do too: a member if its struct is read whole, and a column with values if the scan reads all of a `*`. So a query that picks some columns from a view's `*` goes on working.

**Cost.** Such a folder needs `union_by_name`, or named columns.

**Test.** `tests/test_beyond_the_sample.py`

**Found by** an outside test, which saw it once.
