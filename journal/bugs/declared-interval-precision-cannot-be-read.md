# A file's column that is declared `interval(p)` cannot be read

Needless error (k2f), from the fix for [declared lengths](declared-length-of-a-files-column-is-ignored.md). Fixed.

**How it showed.** `columns => 'v interval(3)'` over `2 days` gave 22023.

**Cause.** The check rounds each value, by a function that knew only times and timestamps.

**Fix.** It rounds intervals too.

**Cost.** None.

**Test.** `test_an_interval_is_read_if_it_fits_its_precision` in `tests/test_declared_limits.py`

**Found by** the outside test of files at a7c98394.
