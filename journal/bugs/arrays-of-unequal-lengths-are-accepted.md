# Arrays of arrays of unequal lengths are accepted

Wrong answer. Fixed.

**How it showed.** `ARRAY[a, b]` of `{1}` and `{2,3}` was answered, with the dimensions `[1:2][1:1]` (va1).

**Cause.** An array of several dimensions is a list of lists, and only their types were compared.

**Fix.** `kernels/rectangular.rs` checks what the constructor, concatenation and `array_agg` build. A null among the arrays of `array_agg` gives 22004.

**Cost.** SQL can no longer build such lists, though files may hold them, and they are still read and stored.

**Mended later.** A file's `[[1], [2, 3]]` still had the dimensions of its first element, and `[[], [1]]` had only one. Each level is now read whole.
A dimension whose lists differ has no length, so to ask for it is an error. The outer length and the number of dimensions are answered.

**Test.** `tests/test_postgresql_17.py`

**Found by** the outside test of values at a3f88f76.
