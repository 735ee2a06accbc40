# Arrays of arrays of unequal lengths are accepted

Wrong answer. Fixed.

**How it showed.** `ARRAY[a, b]` of `{1}` and `{2,3}` was answered, with the dimensions `[1:2][1:1]` (va1).

**Cause.** An array of several dimensions is a list of lists, and only their types were compared.

**Fix.** `kernels/rectangular.rs` checks what the constructor, concatenation and `array_agg` build. A null among the arrays of `array_agg` gives 2202E too, where PostgreSQL gives 22004.

**Cost.** SQL can no longer build such lists, though files may hold them, and they are still read and stored. Their dimensions are those of their first elements.

**Test.** `tests/test_postgresql_17.py`

**Found by** the outside test of values at a3f88f76.
