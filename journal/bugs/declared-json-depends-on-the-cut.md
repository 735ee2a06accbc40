# A declared column of JSON depends on how its file is cut

Wrong answer (k2a), from the fix for [keys in another case](json-key-in-another-case-is-taken-for-a-column.md). Fixed.

**How it showed.** After one object with both `e` and `E`, later values of `E` were null, but only in that task. A load of such a file failed.

**Cause.** Each reader remembered that it had seen both spellings.

**Fix.** A declared column is looked for in each object alone: by its own spelling, or else in another case.

**Cost.** To keep `e` and `E` apart, declare both.

**Test.** `test_a_declared_key_is_found_whatever_rows_came_before` in `tests/test_beyond_the_sample.py`

**Found by** the outside test of files at a7c98394.
