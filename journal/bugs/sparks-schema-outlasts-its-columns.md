# A duration in a file that PyArrow made from Spark's is read as a number

Wrong answer (f2c), from the fix of [Spark's intervals](values-in-files-and-folders-change-their-meaning.md). Fixed.

**How it showed.** An hour that PyArrow had added to Spark's table was 3600000000. After an interval had been dropped, the integer beside it was refused.

**Cause.** That fix assumed that a file with Spark's schema was written by Spark. But PyArrow copies the note unchanged. It was matched by position, and Arrow's own schema was then ignored.

**Fix.** Spark's schema is matched by name at every depth, and a leaf is a duration if either schema says so.

**Cost.** Integers that replace an interval under the same name are still refused until they are declared. An interval that PyArrow renames leaves no trace.

**Test.** `test_durations_are_known_after_pyarrow_has_changed_the_columns_of_sparks_file` in `tests/test_unusual_files.py`

**Found by** the outside test of 7f720965.
