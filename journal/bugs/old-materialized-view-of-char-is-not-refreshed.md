# a3f88f76's materialized view of a file's `char(n)` is not refreshed

Needless error (k2e), from the fix for [declared lengths](declared-length-of-a-files-column-is-ignored.md). Fixed.

**How it showed.** `REFRESH` gave 42804 after the upgrade.

**Cause.** The kept column is a `bpchar`, and the query now gives a `char(n)`, which is stored otherwise.

**Fix.** A column without a length takes the same type with one.

**Cost.** None.

**Test.** `test_a_materialized_view_that_keeps_a_bpchar_takes_a_char_with_a_length` in `tests/test_declared_limits.py`

**Found by** the outside test of files at a7c98394.
